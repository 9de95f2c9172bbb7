# Live merges of files whose columns differ

## The problem

A live merge promises that hosts keep the chunks of large row groups. But if one of its files had a new column or a narrower
type, all were first written again with the table's columns. With two row groups of 262,144 rows among 33 small files, a
host fetched 4.2 of its 4.7 MB again, against 1.5 KB when the files were alike.

## Options

| Option | For | Against |
|---|---|---|
| Write only the odd files again | Least work | The engine's writer has its own Parquet types, so its files don't share a schema with the others |
| Copy each chunk that suits the output's type, and convert the rest | One output | A required column, milliseconds, pyarrow's decimals and any widened column would still be fetched again. It needs a converter between every two stored forms. |
| Let the plan part them | No new step | The plan reads only the tree, which does not say how a file stores its columns |
| **Cut the planned merge into runs** | No large row group is ever written again, whatever differs | Up to two more files for each change of kind |

Only the last was built. Neighbours of one kind are a run, and runs without a large row group join each other. A file with
such a row group has about 100,000 rows, so leaving it apart costs a query little.

## A plan that comes back

Four large files of alternating kinds give four runs of one file. Nothing would be merged, and the plan would name them
again for ever. So if every run is a lone file, each is merged by itself, which gives it a merged file's name and keeps its
chunks. An origin of 0.5.0 refuses such a merge, which then waits for the upgrade.
