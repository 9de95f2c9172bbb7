# Publishing a damaged file again mended nothing

Independent testers (models) found it. On a lone origin the command exited with 0 and left the damage, if the table was
sorted, merged or encoded otherwise, or the command had its first `--id`.

The publisher now asks the origin to check the stored file that has the rows, and makes it again if it is lost. If the
same bytes don't come of that, it fails and names the `--remove` that replaces the file. A folder's unchanged files are
still not read, so they are mended only once the origin has noticed the damage.

Test: `test_publishing_a_damaged_file_again_mends_it_or_says_how`. Cost: the origin reads a sorted file again when it is
named again.
