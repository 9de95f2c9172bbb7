# Why no program can stop an image of the disks from deleting objects

## The claim

An image of a tier's disks that runs at the same addresses and paths, with the same credentials, can delete objects that the original
needs. No tier that ever deletes an object can avoid that.

## The argument

Take two histories. In both, the tier is stopped with its disks in the state S.

1. It is started again. The operator drops a table, and the graces pass.
2. S is copied block by block. The copy is started in the original's place, and the operator drops the same table there. The original stays off.

In both, the processes that run read the same bytes from their disks, have the same addresses, certificates and credentials, get the
same commands, and see the same bucket. The original in the second history sends nothing. So they act alike. In the first they must delete
the table's objects, or erased rows would stay for good. So they delete them in the second, where the original still needs them.

## Ways round that we checked

| Idea | Why it fails |
|---|---|
| A tier id, or a secret on the disk | It is in the image |
| A counter or a lease in the bucket | The image advances it just as a restart would. The original finds the fork when it returns, which is after the deletion. |
| The folder's time of birth, its inode, the machine's id or name | An image keeps them. They do catch copies made file by file, and are used for that. |
| The boot id, or the hardware's serial number | A reboot or a move of the disk changes them too, so every such event would need the operator's word before objects go again |
| The operator confirms each deletion | The operator is then the one who tells the copies apart. Credentials that may only read say the same, once. |

The argument needs the original to be silent. One that runs is protected: [the bucket's entry](bucket-as-store.md#a-copy-at-the-same-address-and-path)
has the notice that its scrub sees. The loss is never a wrong answer, and a bucket with versioning can undo it.
`tests/e2e/bucket/test_disk_images.py` tests both, and the read-only credentials.
