# A node deletes only what it made

## The problem

An origin with `data = "/srv/lake"` emptied `/srv/lake/uploads` at its first start. It did the same to `merging/`, a host to
`spill/`, and `cluster up` to `cluster.json`. A stranger's `ledger.db` was renamed as damaged, and `backlog` or `pulse` written over.

| Option | Outcome |
|---|---|
| Refuse any folder that is not empty | It refuses a mount point with `lost+found`, and a bundle's folder with its certificates |
| Put everything in a new subfolder | Every store would have to be moved, and every path in runbooks would change |
| Write a marker file | Earlier releases' folders have none, so they must be known by their contents anyway |
| Refuse a folder only if it is not the node's own, and one of the node's names is taken | Chosen. A folder is known by files that every release has made first, such as `lock` beside `blobs/`. |

That alone leaves the folders into which an earlier release has already moved, where a vendor's files go on arriving. So a start
also removes only entries with the names that nodes give to working files, and follows no link to find them.
