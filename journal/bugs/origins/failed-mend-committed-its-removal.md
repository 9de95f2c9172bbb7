# A mend that failed had committed its removal

**Found** by an independent tester (a model). After a lost page, `publish FILES --remove-list lost.txt` failed, and queries
then answered with 24 of 40 rows. With a mistyped `--remove` it even said that nothing was committed.

**Cause.** A page is given up in a version of its own, and the rest of the command is a second publish, which can fail.
By our reading it did so here because it began from the damaged head that the command had read before.

**Fix.** The second publish begins from the mended version. A command that gives up a page may only remove what is lost, and give files
that the table keeps. Any other is refused before the first commit, and told to take two steps.

**Not chosen.** One commit for both would draft the publish on a tree that no version has. Whatever it looks up in the
table's history would then disagree with that tree.

**Cost.** Giving up a page and writing its rows again takes two commands. Readers saw the version between them before too.

**Tests.** `test_a_command_that_gives_up_a_page_is_not_committed_in_part` and
`test_one_command_gives_up_a_page_and_mends_another`.
