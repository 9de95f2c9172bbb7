# `--base` repeated a credential

**Found.** An independent tester (a model). `--base s3://KEY:SECRET@bucket` with a local file printed the whole address
in its error.

**Cause.** The option was read as an address only if a file was in a bucket.

**Fix.** It is checked first, as the files' addresses are.

**Test.** `test_a_base_with_credentials_is_not_repeated` and two cases of `test_a_url_is_refused`, in
tests/e2e/cli/test_urls_as_paths.py.

**Cost and limits.** None.
