"""A table that takes an export in which corrected rows lie in their places."""

import pytest

from support.desk import desk as desk


def export_corrected(desk, job, merges):
    for name, ids in (("a", [1, 2]), ("b", [3, 4]), ("c", [5, 6])):
        desk.write(f"lake/{name}.parquet", id=ids, px=[0, 0])
    desk.publish(job)
    if merges:
        desk.run("compact @")
    desk.publish(f"{desk.write('fix.parquet', id=[2, 3, 9], px=[1, 1, 1])} --upsert-by id")
    desk.run("export @ ./out")
    return desk.rows()


@pytest.mark.parametrize("merges", [False, True])
@pytest.mark.parametrize("flag", ["", "--allow-duplicates"])
def test_a_folders_job_goes_on_after_each_replacement_by_an_export(desk, merges, flag):
    rows = export_corrected(desk, job := f"./lake {flag}", merges)
    for night in (10, 11):
        desk.publish(f"./{'out' if night == 10 else 'again'} --replace-all")
        desk.write(f"lake/{night}.parquet", id=[night], px=[0])
        desk.publish(job)
        rows.append((night, 0))
        assert desk.rows() == rows
        if night == 10:
            desk.run("export @ ./again")


def test_a_copy_with_some_of_its_files_is_in_doubt_of_the_originals(desk):
    export_corrected(desk, "./lake", merges=False)
    desk.table += "_copy"
    desk.publish("./out/a.parquet")
    desk.refused("publish @ ./fix.parquet", "rows_in_doubt")
