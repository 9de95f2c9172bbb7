"""publishing.md, "Places in the order", for files that an upsert emptied and a reload restored."""

from support.desk import desk as desk


def correct_and_reload(desk, ids, scope):
    desk.write("lake/d1/a.parquet", id=[1, 2], px=[0, 0])
    desk.write("lake/d1/b.parquet", id=[4, 5], px=[0, 0])
    desk.write("lake/d2/a.parquet", id=[9], px=[0])
    desk.publish("./lake")
    desk.publish(f"{desk.write('fix.parquet', id=ids, px=[1] * len(ids))} --upsert-by id")
    desk.write("lake/d1/a.parquet", id=[1, 2], px=[2, 2])
    desk.publish(f"./lake --replace {scope} --remove fix.parquet")


def test_a_second_reload_keeps_the_place(desk):
    correct_and_reload(desk, [1, 2], "d1/a.parquet")
    desk.write("lake/d1/a.parquet", id=[1, 2], px=[3, 3])
    desk.publish("./lake --replace d1/")
    assert desk.column("id") == [1, 2, 4, 5, 9]


def test_a_late_file_goes_just_before_the_named_one(desk):
    correct_and_reload(desk, [1, 2, 4, 5], "d1/")
    desk.publish(f"{desk.write('late.parquet', id=[3], px=[0])} --before d1/b.parquet")
    assert [i for i in desk.column("id") if i != 9] == [1, 2, 3, 4, 5]


def test_a_rewrite_has_the_order_that_its_tool_gave_it(desk):
    correct_and_reload(desk, [1, 2, 4, 5], "d1/")
    desk.write("sorted.parquet", id=[5, 4], px=[0, 0])
    desk.publish(f"./sorted.parquet --replace d1/b.parquet --based-on {desk.token()}")
    assert [i for i in desk.column("id") if i != 9] == [1, 2, 5, 4]


def test_a_replacement_with_a_new_key_is_not_torn(desk):
    correct_and_reload(desk, [1, 2, 4, 5], "d1/")
    desk.write("lake/d1/b.parquet", id=[3, 4, 5], px=[3, 3, 3])
    desk.publish("./lake --replace d1/b.parquet")
    assert [i for i in desk.column("id") if i != 9] == [1, 2, 3, 4, 5]
