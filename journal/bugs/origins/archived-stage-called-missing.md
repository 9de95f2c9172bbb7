# A staged commit blamed the origins for an archived object

**Found** by an independent tester (a model). A staged file's object is archived and the origins restart. The commit is rightly
refused, but says that no origin has the file and that it must be published again.

**Cause.** An origin answered for a stub with a bad object as for no copy at all.

**Fix.** It now says which, and the refusal names the bucket and both ways on. The reason stays `blobs_missing`, since uploading
the file again does mend it.

**Test.** The last in tests/e2e/bucket/test_untrusted_bucket.py.
