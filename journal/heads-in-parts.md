# What a host knows of versions, in parts

**Problem.** One class of 770 lines checked heads, resolved names, explained failures and guarded the version floor. It needed a mirror and a
tier to be built, so promise 3 had no unit test.

| Part | Job | Needs |
|---|---|---|
| `Releases` | Every move of the floor, and when an answer may leave | The floor, and a function that gives a version's parent |
| `Heard` | What origins have said, for guesses and offers | The floor |
| `verdicts` | What a reply means | Nothing |
| `Resolver`, `Inquiries` | Names; questions that bind to nothing | The mirror and the tier |
| `NewestVersions` | The mirror's source of current versions | The mirror and the filler |
| `Heads` | The head check. It owns all but the last. | |

The first three hold the rules, and have unit tests. We did not put an interface before the tier in order to test the others: they are mostly
calls in a row, and tests with real origins already take each branch. `Heads` hands out its parts and forwards nothing, so no method is declared twice.

The split showed that one lock covered every table's sync. [Releases now take turns by table](hung-disk.md).
