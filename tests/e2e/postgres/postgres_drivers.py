"""Prints what a driver gets from a server: python postgres_drivers.py DRIVER SOCKET_FOLDER.

It runs in .conda-drivers, or for `reflection` in .conda-sqlalchemy. See test_postgres_dialect.py.
"""

import asyncio
import datetime as dt
import sys
from decimal import Decimal

DRIVER, FOLDER = sys.argv[1:]
FILTERS = [
    ("px > $1", Decimal("100.255")),
    ("size = $1", 100),
    ("f4 = $1", 0.1),
    ("day = $1", dt.date(2027, 3, 14)),
    ("clock > $1", dt.time(9, 30)),
    ("tz > $1", dt.datetime(2027, 3, 14, tzinfo=dt.timezone(dt.timedelta(hours=9)))),
    ("ts - $1::interval > '2027-03-13'", dt.timedelta(days=1, hours=2)),
    ("raw = $1", b"\1\2"),
    ("sym LIKE $1", "ES\\_H7"),
    ("size = ANY($1)", [100, 7]),
    ("px = ANY($1)", [Decimal("0.30001"), Decimal("100.25")]),
    ("sym = ANY($1)", ["a\\b", ""]),
]


def show(rows):
    for row in rows:
        # A NUMERIC may have more zeros at its end.
        print([value.normalize() if isinstance(value, Decimal) else value for value in row])


async def with_asyncpg():
    import asyncpg

    db = await asyncpg.connect(host=FOLDER, user="me", database="lacuna")
    show(await db.fetch("SELECT * FROM t ORDER BY id"))
    for condition, value in FILTERS:
        show(await db.fetch(f"SELECT id FROM t WHERE {condition} ORDER BY id LIMIT $2", value, 5))
    async with db.transaction(readonly=True):
        show([row async for row in db.cursor("SELECT px * $1 FROM t ORDER BY id", 2, prefetch=3)])
    print(dict(await db.fetchrow("SELECT count(*), avg(px) > 1 AS dear FROM t")))
    await db.close()


def with_psycopg2():
    import psycopg2

    cursor = psycopg2.connect(host=FOLDER, user="me", dbname="lacuna").cursor()
    for condition, value in FILTERS:
        sql = f"SELECT id, px, nums FROM t WHERE {condition.replace('$1', '%s')} ORDER BY id"
        cursor.execute(sql, [value])
        show(cursor)


def with_sqlalchemy():
    import pandas
    import sqlalchemy as sa

    engine = sa.create_engine(f"postgresql+psycopg2://me@/lacuna?host={FOLDER}")
    inspector = sa.inspect(engine)
    print(inspector.has_table("t"), inspector.has_table("none"), inspector.get_view_names())
    print(inspector.get_columns("t"), inspector.get_pk_constraint("t"), inspector.get_indexes("t"))
    frame = pandas.read_sql_table("t", engine)
    print(frame.dtypes.to_dict(), frame.sort_values("id").to_dict("list"))
    t = sa.Table("t", sa.MetaData(), autoload_with=engine, schema="public")
    with engine.connect() as db:
        for query in (
            sa.select(t.c.id, sa.func.round(t.c.size / t.c.px, 8)).where(t.c.px > 0),
            sa.select(t.c.id, t.c.size / 8, sa.cast(t.c.px, sa.Float)).where(t.c.ok),
            sa.select(t.c.id).where(
                t.c.sym.regexp_match("H7") & t.c.sym.contains("_", autoescape=True)
            ),
        ):
            show(db.execute(query.order_by(t.c.px.desc())))


async def with_sqlalchemy_on_asyncpg():
    import sqlalchemy as sa
    from sqlalchemy.ext.asyncio import create_async_engine

    engine = create_async_engine(f"postgresql+asyncpg://me@/lacuna?host={FOLDER}")
    async with engine.connect() as db:
        t = await db.run_sync(lambda sync: sa.Table("t", sa.MetaData(), autoload_with=sync))
        show(await db.execute(sa.select(t).where(t.c.size.in_([7, 100])).order_by(t.c.id).limit(2)))
    await engine.dispose()


def with_reflection():
    import sqlalchemy as sa

    engine = sa.create_engine(f"postgresql+psycopg://me@/lacuna?host={FOLDER}")
    t = sa.Table("t", sa.MetaData(), autoload_with=engine)
    print(repr(t), sa.inspect(engine).get_table_options("t"))
    everything = sa.MetaData()
    everything.reflect(engine, views=True)
    print(repr(everything.tables["t"]))
    with engine.connect() as db:
        show(db.execute(sa.select(t).where(t.c.size.in_([7, 100])).order_by(t.c.id)))


def with_adbc():
    import adbc_driver_postgresql.dbapi as adbc

    with adbc.connect(f"postgresql:///lacuna?user=me&host={FOLDER}") as db, db.cursor() as cursor:
        for sql in ("SELECT * FROM t ORDER BY id", "SELECT id FROM t WHERE false"):
            cursor.execute(sql)
            table = cursor.fetch_arrow_table()
            print(table.schema, table.to_pydict())


if asyncio.iscoroutine(run := globals()[f"with_{DRIVER}"]()):
    asyncio.run(run)
