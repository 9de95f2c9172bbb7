# An older authority undid revocations, and two grants were not what they said

**Found by** independent testers (models).

| How it showed | Cause | Fix |
|---|---|---|
| After the authority was put back from a backup, a plan let a revoked origin write to etcd again | Its list replaced the bundles' newer ones, and etcd keeps no union | Before it writes a list, the authority takes in those that it signed in the bundles |
| An origin's certificate printed `read=t`, and read every table | The grant was stored and ignored | It is refused |
| A monitor read a table named `none` | The word was only a name | A monitor reads no table |

**Cost.** One more signature check for each bundle. If the bundles are as old as the authority, nothing on that machine
knows better, so the manual says to copy a member's list back.

**Test.** `tests/e2e/net/test_restored_authority.py`.
