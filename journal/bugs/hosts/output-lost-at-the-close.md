# A command exited with 0 though its output was lost at the close

**Found** by a model that read other tools' bug reports, and repeated them on a mock of a mounted bucket.

**Cause.** NFS and mounted buckets may store a file only when it is closed, and report a full disk or a failed upload only there.
We left standard output for the kernel to close. Separately, CSV in a file has [its start written twice](csv-after-kill.md), and
Mountpoint for S3 gives up the upload at such a write. We ignored that write's error.

**Fix.** Every command ends by closing a copy of standard output, and fails if that does. `File::Sync` does the same for the files
that commands write themselves, since a FUSE program may ignore a sync. A CSV's start is left alone on FUSE and 9P, and a failure
to put it back fails the command.

**What would have failed.**

- A check only at the program's end misses CSV. Its helper process shares the output and ends first, and NFS tells only the first
  close. So a query checks before it dismisses that helper.
- Trying the second write and falling back is too late, because the attempt itself ends the upload.
- Never writing the start twice would be simpler, but a file that a killed container left on a local disk would again pass for whole.

**Test.** tests/e2e/host/test_saved_results.py, on a FUSE folder that the test serves. We did not try a real bucket or NFS.
