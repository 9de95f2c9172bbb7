# Bugs that are still open in publishing

Independent testers (models) found these. Each has a test in `tests/e2e/publish/test_open_publish.py` that is expected to fail.

| What happens | Why it is open |
|---|---|
| A folder's publish mends only damage that the origin has met | Finding it means reading the whole table at each hourly run. Naming the file mends it. |
| The files of a staged list, or of a folder's publish with no news, outlast a drop or an expiry by `staging_grace` | No commit ends their leases. That needs a call by which a publisher ends another process's stage, and was not tried. Letting the sweep pass over them would free what a waiting list needs. |

The list also had 13 cases in which `publish` could not tell what a removal beside files meant, or where a file went. The
command [now says so](../../publish-rules.md), or is asked.
