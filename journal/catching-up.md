# Keeping a second tier current

## The problem

An export no longer says where its rows came from, so a copy by exports must replace its whole table each time. A `restore` keeps the
tokens, but refused a table that the tier already had.

## The options

| Option | Why not, or why |
|---|---|
| A command `copy`, and a catalog that refuses a copy all other commits | A second way to move blobs, and a new state of a table |
| Import the later records into the catalog, as a first restore does | It keeps their times, and could pass over expired versions. But records are staged only for a table without a head, and the merge of two retentions would be new code in recovery. |
| **Commit each later version's root as it is** | Chosen. A root names its parent, so the ordinary commit proves that nothing else has committed. The origins did not change. |

## The price

- Each version costs a commit, and is dated when it arrives. A time on the copy names what the copy then had.
- A version that had expired before it was backed up has no root to commit, and stops the update.
- The copy's origins merge a live table by themselves, so it soon has commits of its own.
- Marks of `keep` on the later versions are not carried over. Tags are.
