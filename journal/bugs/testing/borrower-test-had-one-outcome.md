# A test of borrowed objects knew only one of two safe outcomes

`test_a_borrower_spares_an_object_that_was_published_again_from_an_old_disk` timed out once in a full run under load. It waited
for the original to borrow the shared object. The kept folders show that the original had written an object of its own for that
file, and that its stub named this one. The shared object was still there. It failed so in 3 of 24 more runs. We did not
trace why the publish only sometimes sends the file again.

The wait now also ends when the stub names such an object. The assertions after it are the same. An independent reader (a
model) found it as strict, but noted that such a run does not try a loan.
