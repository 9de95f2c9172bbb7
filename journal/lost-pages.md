# Mending a table that has lost pages

## The problem

Three of nine unlabelled origins were destroyed, with 11 files and 2 pages. Publishing the originals failed as `not_here`,
and so did `--replace-all`, since each first looks its names up in the tree. Nothing said which files were gone.

## What is left to work from

A version has two trees. The tree of files has each file's entry, in order. The name index has each name's place in that
order, and the hash of the user's file. So either can tell much of what the other has lost, and a page's parent has its
counts of files and rows.

| Option | Verdict |
|---|---|
| Make the lost page again, byte for byte | It would mend old versions too. But entries depend on the release and the options that wrote them, and where a page ends depends on the order of commits. |
| Cut the lost pages out in one version, and publish in the next | Queries between the two would silently lack rows, and the files would lose their places |
| Teach each of a publish's lookups to bear a lost page | Many cases, in the code that decides which rows a table has |
| **One version with both trees made anew, and then the publish as typed** | Chosen |

It runs only after a publish has failed, so a sound table pays nothing. The given files are staged as if the table had no
others. Each fills its old place only if its hash is the recorded one, and if the page's rows add up. That keeps out other
bytes under an old name, and rows that had been deleted. A page's files can also be given up, by naming all of them in
`--remove`.

A lost page of the name index may have recorded files that were merged or removed. A folder job would then add their rows
again. So the index is made anew only if the table's history has nothing but appends and changes of columns. Otherwise, and
if the root is lost, only `--replace-all` mends the table. It is shown a head with an empty tree.

Nothing but `--replace-all` mends while an origin is silent, or three machines that reboot would make a routine job rewrite
the tree.

## Listing

A reader learns that a blob is absent only by asking every origin in turn, and waits for those that are down. `lacuna lost`
has one origin take a census of 1,024 blobs at a time, and reads only the pages that someone has.

## Result

In the same scene, with 10 files and 9 pages lost, publishing the 25 unreadable files mended the table in 1.2 s.

## Wrong guess

A test deleted a page from the origin's disk, and the publish found nothing to mend. The test had just listed the table, so
the origin still served the page from memory.
