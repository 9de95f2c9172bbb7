"""The rows and the statements that test_postgres_dialect.py gives to Lacuna and to PostgreSQL."""

import datetime as dt
from decimal import Decimal

import pyarrow as pa

HOURS = [dt.datetime(2027, 3, 13, 9, 30, 1, 250_000) + dt.timedelta(hours=11 * n) for n in range(7)]


def column(declared, kind, values):
    return declared, pa.array([*values, None], kind)


def decimals(text):
    return map(Decimal, text.split())


COLUMNS = {
    "id": ("int4", pa.array(range(1, 9), pa.int32())),
    "size": column("int4", pa.int32(), [7, 100, 101, 0, -7, 3, 100]),
    "small": column("int2", pa.int16(), [1, 2, 30_000, -1, 0, 5, 5]),
    "big": column("int8", pa.int64(), [2**53 + 1, 2, 3, 4, 5, -6, 0]),
    "px": column("numeric(12,4)", pa.decimal128(12, 4), decimals(".0004 100.25 100.26 .3 0 -2.675 1")),
    "f8": column("float8", pa.float64(), [0.5, 2.5, 2.675, -1.5, 1e-7, 100.0, 0.1]),
    "f4": column("float4", pa.float32(), [0.1, 0.5, 16_777_216, 2.5, -1, 0, 0.2]),
    "sym": column("text", pa.string(), ["ES_H7", "ESXH7", "a\\b", "", "x\ny", "Straße", " a,\"b\" "]),
    "ok": column("bool", pa.bool_(), [True, False] * 3 + [True]),
    "raw": column("bytea", pa.binary(), [b"\1\2", b"", b"\\x", b"\xff\0", b"ab", b"\t", b"\n"]),
    "day": column("date", pa.date32(), [hour.date() for hour in HOURS]),
    "clock": column("time", pa.time64("us"), [hour.time() for hour in HOURS]),
    "ts": column("timestamp", pa.timestamp("us"), HOURS),
    "tz": column("timestamptz", pa.timestamp("us", "UTC"), HOURS),
    "nums": column("int8[]", pa.list_(pa.int64()), [[1, 2, 3], [], [None], [2**60 + 1], [2], [3], [4]]),
    "pxs": column("numeric(20,9)[]", pa.list_(pa.decimal128(20, 9)), [[Decimal("1234567890.123456789")]] * 7),
    "words": column("text[]", pa.list_(pa.string()), [["a,b", "", "NULL", None, 'q"\\'], *[["x"]] * 6]),
}  # fmt: skip
ROWS = pa.table({name: values for name, (_, values) in COLUMNS.items()})


def lines(text):
    return [line.strip() for line in text.strip().splitlines()]


def selects(text):
    return [
        f"SELECT {item} FROM t ORDER BY id" for line in lines(text) for item in line.split(" ¦ ")
    ]


# Lacuna must answer these as PostgreSQL does.
ANSWERED = selects(r"""
    *
    size / CAST(px + 9 AS NUMERIC) ¦ 7 / 0.0004 ¦ px / 0.1 ¦ floor(px / 0.01) ¦ size / 3.0 ¦ 1 / 3.0 ¦ big / 7::numeric
    px / nullif(px, 0) ¦ f8 / nullif(size, 0) ¦ round((px / 3) * (size / 7.0), 10) ¦ size % 3 ¦ px % 0.07 ¦ mod(size, -4)
    NULL::int / (size - size)::float8 ¦ CASE WHEN size <> 0 THEN px / size END::numeric(20, 10)
    '1.23456'::numeric ¦ numeric '1.23456' ¦ CAST('1e-7' AS decimal) ¦ 1e3 ¦ 1.5e-3 * px ¦ -1e-2 ¦ size::numeric / 8
    f8::numeric ¦ f4::numeric ¦ round(f8::numeric, 2) ¦ f8::numeric(10, 2) ¦ px::numeric(10, 2) ¦ round((f8 / 1e30)::numeric, 2)
    0.1::float ¦ px::float ¦ CAST(px AS double precision) ¦ px::real ¦ px::float(10) ¦ px::int ¦ f8::int
    f4 = 0.1 ¦ f4 = '0.1' ¦ f4 = 0.1::real ¦ f4 * 3 ¦ f4 + f4 ¦ f4 < 16777217 ¦ f4 IN (0.1) ¦ f4 IN (0.1, 0.2) ¦ f4 BETWEEN 0 AND 0.1
    small * 1000 ¦ round(f8) ¦ round(px) ¦ round(px, 2) ¦ round(size) / 2 ¦ floor(size) / 2 ¦ sign(f8) / 2 ¦ trunc(px, 1) ¦ ceil(px) ¦ round(size, -1)
    px > '100.255' ¦ px = '100.25001' ¦ px IN ('100.25001', '0.3') ¦ px BETWEEN '0.00041' AND '100.25999' ¦ px < '1e12'
    px * '0.00001' ¦ px + '0.00001' ¦ coalesce(px, '0.123456') ¦ CASE WHEN ok THEN px ELSE '0.123456' END ¦ greatest(px, '0.123456') ¦ nullif(px, '0.00041')
    size = ANY('{100,7}') ¦ px = ANY('{0.30001,100.25}') ¦ size <> ALL('{7,NULL}') ¦ size > ANY('{}') ¦ sym = ANY('{ES_H7,"a\\b"}') ¦ day = ANY('{2027-03-13}')
    size <> ALL(NULL::int[]) ¦ 2 = ANY(nums) ¦ size = ANY(ARRAY[7, 3]) ¦ '{1.55,2}'::numeric[] ¦ ARRAY['1.2345']::numeric[] ¦ nums = '{1,2,3}' ¦ '{"\\x01ff"}'::bytea[]
    '\x0102ff'::bytea ¦ 'a\\b\001'::bytea ¦ raw = '\x0102' ¦ raw || '\x00' ¦ raw::text ¦ sha256(raw) ¦ md5(sym) ¦ octet_length(raw)
    day = '2027-03-14T00:00:00.000+09:00' ¦ day = '2027-03-14 -05' ¦ clock > '09:30:00-05' ¦ ts = '2027-03-13T09:30:01.25-05:00' ¦ tz < '2027-03-14 09:00 +0530'
    '2027-01-05 10:00 UTC+5'::timestamptz ¦ '2027-07-05 10:00 CET'::timestamptz ¦ '2027-01-05 10:00 Asia/Tokyo'::timestamptz ¦ '20270105'::date ¦ '2027-01-05 +09'::timestamptz
    (day::text || ' 23:00-05')::timestamp ¦ (ts::text || '+09')::date ¦ size::text::int ¦ px::text::numeric ¦ 'yes'::bool ¦ ok = 'off'
    tz AT TIME ZONE 'UTC+5' ¦ tz AT TIME ZONE '-05:30' ¦ ts AT TIME ZONE 'Asia/Tokyo' ¦ tz AT TIME ZONE INTERVAL '-08:00' ¦ day AT TIME ZONE 'Asia/Tokyo'
    extract(second FROM ts) ¦ extract(milliseconds FROM tz) ¦ extract(epoch FROM tz) ¦ extract(minute FROM ts) / 7 ¦ extract(dow FROM day) ¦ extract(epoch FROM day)
    date_part('second', ts) ¦ date_part('hour', tz) / 2 ¦ extract(epoch FROM ts - '2027-01-01') ¦ extract(second FROM clock) ¦ extract(week FROM tz)
    date_trunc('month', ts) ¦ date_trunc('day', day) ¦ date_trunc('week', tz) ¦ tz - '2027-03-01' ¦ ts - '2027-03-01' ¦ ts + '1 day' ¦ tz + '1 day' ¦ day - '2027-01-01' ¦ day + 1
    (INTERVAL '1.5 months')::text ¦ (INTERVAL '1.3 years -2.5 days')::text ¦ (INTERVAL 'P1Y2M3DT4H5M')::text ¦ (INTERVAL '1 month' / 7)::text ¦ (f8 * INTERVAL '1 day')::text
    INTERVAL '90' ¦ INTERVAL '1.5 weeks ago' ¦ INTERVAL '-1 day +02:03' ¦ INTERVAL '90' MINUTE ¦ INTERVAL '6.5' HOUR ¦ INTERVAL '1 day' * '2.5' ¦ age(ts, '2026-01-31')::text
    sym LIKE 'ES\_H7' ¦ sym NOT LIKE 'ES\_%' ¦ sym ILIKE 'es\_h7' ¦ sym LIKE 'a\\b' ¦ sym LIKE sym ¦ sym LIKE 'ES#_%' ESCAPE '#' ¦ sym LIKE 'a\b' ESCAPE ''
    sym ~ 'H7' ¦ sym !~ '^E' ¦ sym ~* 'es' ¦ sym !~* 'es' ¦ sym ~ 'x.y' ¦ sym ~ '^\w+$' ¦ NOT sym ~ 'H' ¦ sym SIMILAR TO 'ES_H%' ¦ sym NOT SIMILAR TO '(ES|a).*'
    regexp_replace(sym, '[SH]', '<\&>', 'g') ¦ regexp_replace(sym, '(E)(S)', '\2\1') ¦ regexp_replace(sym, '^\s+|\s+$', '', 'g') ¦ regexp_split_to_array(sym, '[_,]')
    substring(sym, 0, 3) ¦ substr(sym, -1) ¦ substring(sym FROM 2 FOR 2) ¦ sym::varchar(2) ¦ CAST(sym AS character varying(3)) ¦ upper(sym) ¦ trim(sym || chr(160))
    split_part(sym, '', 1) ¦ split_part(sym, '_', -1) ¦ string_to_array(sym, '_') ¦ to_hex(size) ¦ quote_ident(sym) ¦ left(sym, -1)
    round(px, 6)::text ¦ clock - '09:00' ¦ f8::text ¦ f4::text ¦ 'x' || f8 ¦ concat(ok, f8, NULL) ¦ ok || 'x' ¦ tz::text ¦ px::text ¦ 1e15::float8::text
    nums[1] ¦ nums[0] ¦ nums[2:3] ¦ array_length(nums, 1) ¦ array_upper(nums, 1) ¦ array_to_string(words, '|') ¦ nums || ARRAY[9::int8] ¦ ARRAY[f8, 'Infinity'] ¦ ARRAY[tz] ¦ ARRAY[raw] ¦ ARRAY[ok]
    pxs = '{1234567890.1234567891}' ¦ pxs @> '{1234567890.1234567891}' ¦ pxs || '{0.0000000001}' ¦ sym ~ '^[[:alpha:]]+$' ¦ regexp_replace(sym, '\s*', '', 'g')
    nums || nums ¦ nums || '{5}' ¦ words @> words ¦ nums @> '{2}' ¦ nums && '{2,4}' ¦ to_json(nums) ¦ json_build_object('a', size) ¦ '{"a": [1]}'::json -> 'a'
    '{"a": "x"}'::json ->> 'a' ¦ '[7]'::json ->> 0 ¦ extract(year FROM day - 1000000) ¦ date_part('isoyear', day - 1000000) ¦ extract(year FROM ts) ¦ extract(year FROM INTERVAL '3 months')
    tz - INTERVAL '14 months -3 days 25 hours' ¦ TIMESTAMPTZ '2027-03-31 12:00' - INTERVAL '1 month 1 day' ¦ tz + (ts - '2027-03-01') ¦ corr(f8, size * 0) OVER ()
    TIMESTAMP '1943-01-01' AT TIME ZONE '-05:30' ¦ tz AT TIME ZONE '-05:45' ¦ TIMESTAMPTZ '1943-01-01 10:00 UTC+3:30' ¦ 8 >> id ¦ 1 << small % 2 * small % 2 ¦ 5::oid::int8 ¦ 'ab'::"char"
    extract(year FROM tz - INTERVAL '2100 years') ¦ extract(decade FROM day - 760000) ¦ extract(decade FROM tz - INTERVAL '2100 years') ¦ date_trunc('decade', ts) ¦ extract(quarter FROM size * INTERVAL '1 month')
    (ARRAY[[1, 2], [3, 4]])[2][1] ¦ '{"a": 1}'::json -> 'a'::text ¦ make_date(2027, id, 1) ¦ sqrt(id) ¦ power(id, 2) ¦ exp(f8) ¦ 'Infinity'::float8 * id ¦ sqrt(6.25)::int ¦ power(1.1, 2) = 1.21
    round((stddev(size) OVER ())::numeric, 2) ¦ (var_pop(px) OVER (ORDER BY id))::numeric(20, 6) ¦ ln(id + px + 3)::numeric(12, 10) ¦ round(sqrt(id * 6.25))::int
    (size, id) > (100, 2) ¦ (size, px) = (100, '100.25001') ¦ (size, NULL) < (7, 1) ¦ (size, id) IN ((7, 1), (NULL, 2)) ¦ (size, px) IS NULL ¦ (size, id) IS NOT NULL
    rank() OVER (ORDER BY size DESC) ¦ avg(px) OVER (ORDER BY id ROWS 1 PRECEDING)::numeric(20, 10) ¦ sum(size) OVER (ORDER BY id) ¦ public.t.id ¦ size AS Total
""") + lines(r"""
    SELECT count(*), sum(size), sum(big), sum(px), avg(size), avg(px), avg(big), avg(f8 * 0 + size), max(sym) FROM t
    SELECT round(avg(px), 2), sum(big) / count(*), sum(px * size) / sum(size), avg(DISTINCT size) FROM t
    SELECT sum(px) / count(px), avg(size), sum(size) FROM t WHERE id > 7
    SELECT percentile_cont(0.3) WITHIN GROUP (ORDER BY px)::numeric(12, 8), percentile_disc(0.5) WITHIN GROUP (ORDER BY px) FROM t
    SELECT stddev(size)::numeric(10, 4), max(f8)::numeric, round(variance(f8)::numeric, 3), (stddev(size) FILTER (WHERE id = 1))::float8 FROM t
    SELECT id FROM t ORDER BY size DESC, id
    SELECT id FROM t ORDER BY px DESC LIMIT 2
    SELECT id FROM t ORDER BY px DESC NULLS LAST LIMIT '2' OFFSET '1'
    SELECT array_agg(id ORDER BY px DESC), string_agg(sym, ',' ORDER BY sym DESC) FROM t
    SELECT DISTINCT ON (ok) ok, id FROM t ORDER BY ok, px DESC
    SELECT size::text FROM t ORDER BY size
    SELECT -id AS id FROM t ORDER BY id + 0
    SELECT -id AS id, id + 1 AS next FROM t WHERE id > 2 ORDER BY t.id
    SELECT -size AS size, max(id) AS id FROM t GROUP BY size HAVING size > 3 AND max(id) > 2 ORDER BY size
    SELECT id::text FROM t UNION SELECT sym FROM t UNION SELECT NULL ORDER BY 1 DESC
    SELECT count(*)::text FROM t UNION ALL SELECT 'a'
    SELECT column_name, data_type, udt_name, numeric_precision, numeric_scale FROM information_schema.columns WHERE table_name = 't' ORDER BY ordinal_position
    SELECT c.column_name FROM "information_schema"."columns" c WHERE c.table_name = 't' AND data_type = 'bigint'
    SELECT attname, format_type(atttypid, atttypmod) FROM pg_attribute a, pg_class c WHERE attrelid = c.oid AND c.oid = '"public"."t"'::regclass AND attnum > 0
    SELECT max(seqstart), count(*) FROM pg_sequence
    SELECT current_user, current_schema, current_schemas(true), pg_catalog.length('a')
    SELECT px::int, count(*) FROM t GROUP BY px HAVING px > 0.1 ORDER BY 1, 2
    SELECT size / 2.0, count(*) FROM t GROUP BY size / 2.0 ORDER BY count(*) DESC, 1
    SELECT count FROM (SELECT count(*) FROM t) s
    SELECT id, (SELECT max(u.px / 2) FROM t u WHERE u.id < t.id), (SELECT size::int8) FROM t ORDER BY id
    WITH h AS (SELECT id, f8 / nullif(size, 0) AS q, px / 2 AS r FROM t) SELECT a.q, b.r FROM h a JOIN h b USING (id) ORDER BY id
    SELECT a.id, b.id FROM t a JOIN t b ON a.f4 = b.px OR a.f4 = b.size ORDER BY 1, 2
    SELECT g, g * 2 FROM generate_series(1, 3) g
    SELECT generate_series(1, 3)
    SELECT * FROM generate_series('2027-01-30'::date, '2027-04-01'::date, '1 month')
    SELECT u FROM unnest(ARRAY[1, 2]) u
    VALUES (1, 'a'), (2, 'b')
    SELECT 1, true, 'a', NULL::int, ARRAY[1], (SELECT 2), EXISTS (SELECT 1), CASE WHEN true THEN 1 END, 1::int8
""")

# Lacuna may refuse these. Where PostgreSQL refuses one, Lacuna must too.
DOUBTFUL = selects(r"""
    size / 2 ¦ sum(size) OVER () / 2 ¦ px / 0 ¦ f8 / size ¦ size % 0 ¦ px / px ¦ INTERVAL '1 day' / 0 ¦ size * '0.4' ¦ id = '1.4' ¦ id = ANY('{1.4}') ¦ '1.5'::int ¦ px::text::int
    'NaN'::numeric ¦ (f8 / 1e30)::numeric ¦ 0.1234567890123456789012345678901234567890123 ¦ 0x1F ¦ B'101' ¦ X'1F' ¦ 5::bit ¦ (px / 3)::text ¦ 1e-30 / 7
    round(coalesce(NULL::numeric(38, 2), px / 7), 15) ¦ coalesce(NULL::numeric(38, 2), px / 8) ¦ coalesce(NULL::numeric(38, 2), px / 7) = px / 7 ¦ lag(size, 1, 0.5) OVER (ORDER BY id) ¦ ARRAY[f8]::numeric[] ¦ '{{1,2}}'::int[] ¦ nums::text ¦ nums[-1] ¦ (id, size)::text
    '01/02/03'::date ¦ '1/2/2027'::date ¦ '2027-01-05 03:00 PM'::timestamp ¦ '10:30.5'::time ¦ INTERVAL '1-2' ¦ INTERVAL '1 2:03' ¦ ts::timestamp(1) ¦ '1.5 days'::interval day
    date_trunc('century', ts) ¦ tz AT TIME ZONE '+05:45' ¦ tz AT TIME ZONE 'IST' ¦ day + '1' ¦ sym::char(9) ¦ format('%s', id) ¦ pg_typeof(f8)::text ¦ json_object('{a,1}')::text
    '{"$a": 1, "a": 2}'::json ->> '$.a' ¦ '{"a": 2}'::json -> '/a' ¦ '{"a": 2}'::json ->> ('/' || 'a') ¦ '{"": 2}'::json -> ''
    exp(1000) ¦ power(0, -1) ¦ power(-8, 0.5) ¦ 10 ^ 400 ¦ acosh(0) ¦ gamma(200) ¦ factorial(-1) ¦ f8 * 1e307::float8 ¦ 1e308::float8 + 1e308::float8 ¦ f4 * 1e38::real ¦ '1e400'::float8 ¦ '1e40'::real ¦ 1e400
    power(3.0, 40)::numeric(38, 0) ¦ power(3.0, 38)::int8 ¦ sqrt(2.0)::numeric ¦ round(sqrt(2.0)::numeric, 15) ¦ (2 * stddev(px) OVER ())::numeric(30, 20) ¦ log(1, 5) ¦ ln(0.0)
    65::"char" ¦ '1'::"char"::int ¦ 'é'::"char" ¦ (-1)::oid ¦ 5000000000::oid ¦ 9 >> -32 ¦ 8 >> 33 ¦ 0 - big >> 64 ¦ 1::int2 << 15 ¦ timetz '10:00' ¦ clock::timetz
    (ARRAY[[1, 2], [3, 4]])[1] ¦ (ARRAY[[1, 2], [3, 4]])[1:2][1] ¦ nums[2:3][1] ¦ unnest(ARRAY[[1, 2]]) ¦ words[1][1] ¦ make_date(-44, 3, 15) - day ¦ extract(year FROM date_trunc('decade', ts - INTERVAL '2100 years'))
    '{"a": 1}'::json -> ('$' || '.a') ¦ '{"*": 1, "b": 2}'::json ->> '*' ¦ json_extract_path_text('{"a": 1}', '$.a')
    sym ~ '\bH' ¦ regexp_replace(sym, 'E|ES', '') ¦ regexp_replace(sym, 'E.*?', '') ¦ regexp_matches(sym, 'E') ¦ substring(sym FROM '7') ¦ regexp_split_to_array(sym, '\s*')
    sym ~ '\ye' ¦ regexp_replace(sym, 'x*', '-', 'g') ¦ regexp_replace(sym, 'E?(ES)?', '-') ¦ user ¦ ROW(1, 'a') ¦ substring(sym, 1, -1) ¦ to_json(ts)::text ¦ array_to_string(ARRAY[f8, 1], ',')
""") + lines("""
    SELECT count(*) FROM (SELECT 1 AS a, 2 AS a) s NATURAL JOIN (SELECT 3 AS a_1) u
    SELECT (SELECT k FROM (SELECT max(id) + size AS k) a LEFT JOIN (SELECT 5::float8 AS k) b USING (k)) FROM t GROUP BY size ORDER BY 1
    SELECT "A" FROM (SELECT 1 AS "a", 2 AS "A") s
    SELECT sum(size) / count(*) FROM t
    SELECT 1e-300::float8 * (1e-300::float8 + 0 * f8) FROM t
    SELECT sum(1e308::float8 + f8) FROM t
    SELECT power(3.0, 40)
    SELECT date_part('epoch', 'infinity'::timestamp + id * INTERVAL '1 day') FROM t
    SELECT extract(year FROM 'infinity'::date)
    SELECT json_value('{"a": "x"}', '$.a')::text
    SELECT json_array(1, NULL)
    SELECT row_to_json(ROW(1, 2))
    SELECT 'a '::bpchar = 'a'
    SELECT DISTINCT ON (id) id, unnest(nums) FROM t ORDER BY id
    SELECT lag(day, 1, ts) OVER (ORDER BY id) FROM t ORDER BY id
    WITH RECURSIVE r (n, x) AS (SELECT 1, sum(big) FROM t UNION ALL SELECT n + 1, x * 1.5 FROM r WHERE n < 3) SELECT x FROM r
    SELECT string_agg(raw, '\\x00') FROM t
    SELECT id FROM t UNION SELECT '10' ORDER BY 1
    SELECT id FROM t WHERE sym IN '{ES_H7x}'
    SELECT * FROM query('SELECT 7 / 2')
    SELECT percentile_disc(ARRAY[0.07, NULL]) WITHIN GROUP (ORDER BY id) FROM t
    SELECT percentile_disc(NULL::float8) WITHIN GROUP (ORDER BY id) FROM t
    WITH j AS (SELECT * FROM t a JOIN t b USING (id)) SELECT * FROM j ORDER BY ts
    SELECT DISTINCT ON (n) * FROM (SELECT id AS n, size AS n FROM t) s
    WITH s AS (SELECT stddev(size) AS d FROM t UNION ALL SELECT 1) SELECT max(d)::numeric FROM s
    SELECT d::numeric FROM (SELECT stddev(size) AS d FROM t) s
""")

# Whole statements, which Lacuna must answer as PostgreSQL does with `integer_division = whole`.
SIDES = "WITH a AS (SELECT size, id, ok FROM t WHERE id < 6), b AS (SELECT sym, ok, id FROM t WHERE id > 3), c AS (SELECT big, size, id AS n FROM t)"
WHOLE = [f"{SIDES} {sql}" for sql in lines("""
    SELECT * FROM a JOIN b USING (id) ORDER BY 1
    SELECT * FROM a LEFT JOIN b USING (ok, id) ORDER BY 2
    SELECT * FROM a RIGHT JOIN b USING (id) ORDER BY id
    SELECT *, 1 FROM a FULL JOIN b USING (id) ORDER BY id
    SELECT * FROM a NATURAL FULL JOIN b ORDER BY 1
    SELECT * FROM a FULL JOIN b USING (id) LEFT JOIN c USING (size) ORDER BY 2, n
    SELECT * FROM a FULL JOIN b USING (id) FULL JOIN (SELECT 9 AS x, 9 AS id) d USING (id) ORDER BY 1
    SELECT * FROM c, a JOIN b USING (id) ORDER BY n, id
    SELECT * FROM c JOIN (a JOIN b USING (id)) ON n = id ORDER BY n
    SELECT b.*, * FROM a JOIN b USING (id) ORDER BY 3
    SELECT x, y FROM (SELECT * FROM a NATURAL JOIN b) j (x, y) ORDER BY 1
    SELECT * FROM (SELECT size, id FROM a) JOIN (VALUES ('x', 1)) v (s, id) USING (id)
    SELECT * FROM a JOIN generate_series(2, 3) id USING (id) ORDER BY 1
    SELECT * FROM (SELECT size, id FROM a) s JOIN (SELECT id FROM b) u USING (id) UNION SELECT 1, 2 ORDER BY 1
    SELECT a.id, q.* FROM a, LATERAL (SELECT n AS id, big FROM c WHERE n <= id ORDER BY n DESC LIMIT 1) q ORDER BY 1
    SELECT a.id, q.* FROM a, LATERAL (SELECT n + 1 AS id, id + 1 AS next FROM c WHERE n = 7) q ORDER BY 1
    SELECT id, (SELECT max(n) AS id FROM c WHERE n < id) FROM a ORDER BY 1
    SELECT id FROM a WHERE EXISTS (SELECT n AS id FROM c WHERE EXISTS (SELECT 1 WHERE id = 2)) ORDER BY 1
    SELECT id, (SELECT n AS id FROM c ORDER BY abs(n - id), id DESC LIMIT 1) FROM a ORDER BY 1
    SELECT id, (SELECT count(*) FROM c id WHERE n < id) FROM a ORDER BY 1
    SELECT count(b), count(b.*), count(a.*), count(*) FROM a LEFT JOIN b ON a.id = b.id AND b.sym <> 'q'
    SELECT count(a.*), count(b.*) FILTER (WHERE b.id > 4) FROM a RIGHT JOIN b USING (id)
    SELECT a.id, count(b.*) OVER (ORDER BY a.id), row_to_json(b) FROM a LEFT JOIN b USING (id) ORDER BY 1
    SELECT id, a IS NULL, b IS NULL, b IS NOT NULL FROM a FULL JOIN b USING (id) ORDER BY 1
    SELECT a.id FROM a LEFT JOIN b ON a.id = b.id WHERE b IS NULL ORDER BY 1
""")] + lines("""
    SELECT * FROM (SELECT 5 AS five, 1 AS id) f JOIN t USING (id)
    WITH t AS (SELECT size, id FROM t) SELECT * FROM t JOIN t u USING (id) ORDER BY 1
    WITH RECURSIVE r (x, n) AS (SELECT 5, 1 UNION ALL SELECT * FROM r JOIN (VALUES (1)) v (n) USING (n)) SELECT * FROM r ORDER BY 1
    SELECT count(u.*) FROM t FULL JOIN t u ON t.id = u.id + 3
    SELECT count(u) FROM t LEFT JOIN LATERAL (SELECT size FROM t v WHERE v.id = t.id + 3) u ON true
    SELECT *, u.*, count(u) OVER (), u.* IS NULL, ROW(u.*) IS NULL, (SELECT to_json(u)) FROM (SELECT id FROM t) s LEFT JOIN generate_series(5, 6) u (k) ON id + 3 = k ORDER BY 1
    SELECT *, u.*, count(u) OVER () FROM (SELECT id FROM t) s LEFT JOIN (SELECT size, id AS k FROM t) u ON id + 3 = k ORDER BY 1
    SELECT count(u), count(u.*) FROM (SELECT size FROM t) u
    SELECT id / nullif(size, 0.0), id / nullif(size, 0), id / nullif(size, 0::float8), px / nullif(px, 0::float8), nullif(sym, '') FROM t WHERE id < 4 ORDER BY id
    SELECT sum(id) / nullif(sum(size), 0.0), sum(length(sym)) / 7, sum(strpos(sym, 'H')) / 3, sum(position('H' IN sym)) / 3, sum(day - DATE '2027-01-01') / 11 FROM t
    SELECT sum(octet_length(raw)) / 7, sum(char_length(sym)) / 7, sum(bit_length(sym)) / 7, sum(gcd(id, 4)) / 3, sum(lcm(big % 9, 4)) / 7 FROM t
    SELECT sum(n) / 5, sum(g) / 3 FROM (SELECT ntile(3) OVER (ORDER BY id) AS n, grouping(id) AS g FROM t GROUP BY ROLLUP (id)) s
    SELECT sum(g) / 4, sum(h) / 4 FROM generate_series(1, 3) g, generate_series(1, g::int8) h
    SELECT sum(g) / 4 FROM (SELECT generate_series(1, 5) AS g) s
    SELECT * FROM generate_series(3, 4) WITH ORDINALITY
    SELECT date(ts), trim(LEADING 'E' FROM sym), trim(TRAILING FROM sym), ARRAY(SELECT 1), grouping(id) FROM t GROUP BY id, ts, sym ORDER BY id
    SELECT string_agg(sym, NULL ORDER BY id), sum(f8), avg(f8), sum(f8 * 'Infinity'::float8) FILTER (WHERE f8 > 0) FROM t
    SELECT lower(sym) AS sym FROM t ORDER BY sym COLLATE "C"
    SELECT percentile_disc(0.07) WITHIN GROUP (ORDER BY g), percentile_disc(0.3) WITHIN GROUP (ORDER BY nullif(g, 2) DESC), percentile_disc(0.3) WITHIN GROUP (ORDER BY g) FILTER (WHERE false) FROM generate_series(1, 100) g
    SELECT percentile_disc(ARRAY[0.07, 0.55, 1, 0]) WITHIN GROUP (ORDER BY g), percentile_disc('{0.07}'::float8[]) WITHIN GROUP (ORDER BY g DESC), percentile_disc(0.07::float8) WITHIN GROUP (ORDER BY g::text), percentile_disc(0.14 / 2) WITHIN GROUP (ORDER BY g), percentile_disc('0.07') WITHIN GROUP (ORDER BY g) FROM generate_series(1, 100) g
    SELECT ok, percentile_disc(ARRAY[0.3]) WITHIN GROUP (ORDER BY NULL::int), percentile_disc(ARRAY[0.3, 0.9]) WITHIN GROUP (ORDER BY px) FILTER (WHERE id > 5) FROM t GROUP BY ok ORDER BY ok
    SELECT id, id / 2, a.id / 2, (SELECT id / 4) FROM (SELECT 3 AS id) a JOIN (SELECT 3.0 AS id) b USING (id) WHERE id / 2 > 1 ORDER BY id
    SELECT id / 2, count(*) FROM t NATURAL LEFT JOIN (VALUES (3::float8)) v (id) GROUP BY id ORDER BY 1
    SELECT * FROM (SELECT id::float8 AS id FROM t) s RIGHT JOIN (VALUES (3), (99)) v (id) USING (id) JOIN (VALUES (3), (99)) w (id) USING (id) ORDER BY 1
    SELECT id / 2 FROM (VALUES (1)) a (id) FULL JOIN (VALUES (3)) b (id) USING (id) LEFT JOIN (VALUES (1.0)) c (id) USING (id) ORDER BY 1
    SELECT day, day::text, (day - DATE '2027-03-01')::text FROM t JOIN (SELECT TIMESTAMP '2027-03-14' AS day) d USING (day)
    WITH s AS (SELECT * FROM t JOIN (SELECT 3.0 AS id) v USING (id)) SELECT id / 2 FROM s
    SELECT id, grouping(id), count(*) FROM t JOIN (VALUES (1::int8), (2)) v (id) USING (id) GROUP BY ROLLUP (id) ORDER BY id
    SELECT j->'a' IS NULL, j->'z' IS NOT NULL AND true, true AND j->>'s' = 'A', NOT j->>'s' = 'B', 'A' = j->>'s', j->>'a' || 'x', j->'l'->>-1, j->'l'->>0 + 1, '->' FROM (SELECT '{"a": 4, "s": "A", "l": [7, 8]}'::json AS j) s WHERE 1 = 1 AND j -> 'a' IS NOT NULL
    SELECT DISTINCT substring('abc', floor(random() * 3)::int, 2), upper(CASE WHEN random() < .5 THEN 'ß' ELSE 'a' END) FROM generate_series(1, 5000) ORDER BY 1, 2
    SELECT floor(random() * 2) FROM generate_series(1, 500) GROUP BY floor(random() * 2) ORDER BY 1
    SELECT id, count(*), (SELECT max(n) FROM generate_series(1, 3) n WHERE n = id) FROM t JOIN (VALUES (1::int8), (2)) v (id) USING (id) GROUP BY id HAVING EXISTS (SELECT 1 WHERE id > 1)
    SELECT id / 2 FROM (SELECT id FROM t WHERE id = ANY('{5,1}')) a JOIN (VALUES (5::float8)) v (id) USING (id)
    SELECT * FROM (SELECT 1 AS id, 2 AS id, 3 AS id_1) s
    SELECT generate_series.generate_series, * FROM generate_series(1, 1), t JOIN t u USING (id) WHERE id = 1 UNION ALL SELECT generate_series.generate_series, * FROM generate_series(1, 1), t JOIN t u USING (id) WHERE id = 1
    SELECT (DATE '0044-03-15 BC' + id)::text, TIMESTAMP '0044-03-15 10:00 BC' || '!', concat(TIMESTAMPTZ '0044-03-15 10:00+00 BC', day) FROM t ORDER BY id
    SELECT array_to_string(ARRAY[DATE '0044-03-15 BC' + id, NULL, day], ','), array_to_string(ARRAY[TIMESTAMP '0044-03-15 10:00 BC'], ' (BC)') FROM t ORDER BY id
    SELECT to_json('NaN'::float8), array_to_json(ARRAY['-Infinity'::float8, 1.5]), to_json('Infinity'::real), row_to_json(s), json_build_object('NaN', x), json_build_array(x, t) FROM (SELECT 'NaN'::float8 AS x, 'a" NaN' AS t, 'Infinity' AS "NaN") s
    SELECT to_json(DATE '0044-03-15 BC')::text, array_to_json(ARRAY[DATE '0044-03-15 BC' + id, day])::text, to_json(day)::text FROM t ORDER BY id
    SELECT row_to_json(s)::text FROM (SELECT id, DATE '0044-03-15 BC' + id AS old, ARRAY[day] AS days, ' (BC)' AS note FROM t) s ORDER BY id
    SELECT sum(12.0::float8 / n) FILTER (WHERE n <> 0), max(12.0::float8 / n) FILTER (WHERE n < 0), count(ln(n)) FILTER (WHERE n > 0), array_agg(n ORDER BY 12.0 / n) FILTER (WHERE n <> 0) FROM generate_series(-2, 3) n
    SELECT n, sum(12.0::float8 / n) FILTER (WHERE n <> 0) OVER (ORDER BY n ROWS 1 PRECEDING) FROM generate_series(-2, 3) n ORDER BY n
    SELECT length(code), max(code::int) FILTER (WHERE code ~ '^[0-9]+$'), count(DISTINCT code::int) FILTER (WHERE code <> 'N/A') FROM (VALUES ('7'), ('N/A'), ('9'), ('100')) v (code) GROUP BY 1 ORDER BY 1
    SELECT k, regr_slope(y, x)::text, regr_intercept(y, x)::text FROM (VALUES (1, 1::float8, 1::float8), (1, 2, 'NaN'), (2, 1, 1), (2, 1, 2), (3, 1, 1), (3, 2, 3)) v (k, x, y) GROUP BY k ORDER BY k
    SELECT n, regr_slope(n * 2, n) OVER (ORDER BY n) FROM generate_series(1, 3) n ORDER BY n
    SELECT a_1 FROM (SELECT 1 AS a, 2 AS a, 3 AS a_1) s
    WITH s (a, a, a_1) AS (SELECT 1, 2, 3) SELECT s.a_1 FROM s
    SELECT a_1, (SELECT a_1 FROM (SELECT 1 AS a, 2 AS a) s) AS b FROM (SELECT 3 AS a_1) u, (SELECT 4 AS a, 5 AS a) v
    SELECT count(*) FROM (SELECT 1 AS a, 2 AS a, 3 AS a_1) s JOIN (SELECT 3 AS a_1) u USING (a_1)
    SELECT count(*) FROM (SELECT 1 AS a, 2 AS a, 3 AS a_1) s NATURAL JOIN (SELECT 3 AS a_1) u
    SELECT (SELECT k FROM (SELECT o.k) a JOIN (SELECT 5::float8 AS k) b USING (k)) FROM (SELECT 5 AS k) o
    SELECT (SELECT k / 2 FROM (SELECT max(id) AS k) a LEFT JOIN (SELECT 5::float8 AS k) b USING (k)) AS half FROM t
    SELECT z.* FROM t, LATERAL (WITH c AS (SELECT id AS k) SELECT k / 2 AS half FROM c JOIN (SELECT 5::float8 AS k) b USING (k)) z
    SELECT k / 2 FROM t CROSS JOIN generate_series(id, id) k JOIN (SELECT 5::float8 AS k) b USING (k)
    SELECT * FROM generate_series(TIMESTAMP '2027-01-01', '2027-01-03', '1 day'), generate_series('1', 2, 1) n ORDER BY 1, 2
    SELECT * FROM generate_series('2027-01-01', DATE '2027-01-03', '1 day') a, generate_series('2027-01-01', '2027-01-02', INTERVAL '1 day') b ORDER BY 1, 2
    SELECT id, min(g), count(*) FROM t, generate_series(day, '2027-04-01', '1 day') g WHERE day > '2027-01-01' GROUP BY 1 ORDER BY 1
    WITH c AS NOT MATERIALIZED (SELECT random() AS r FROM t) SELECT count(*) FROM c a JOIN c b USING (r)
    SELECT s.*, 0 FROM (SELECT * FROM (SELECT count(*), count(size), 1, 2 FROM t) u) s
    WITH s AS (SELECT * FROM t a JOIN t b ON a.id = b.id + 1) SELECT * FROM s, (SELECT 1 AS id) u ORDER BY 1
    SELECT * FROM (SELECT 1 AS n, 2 AS n, 3 AS n) s (first)
    SELECT (NULL::int, 5) BETWEEN (7, 1) AND (100, 2), (id, size) NOT BETWEEN (2, 200) AND (8, 0), to_json(0.1::real), json_build_array(id, NULL), 'a'::bpchar FROM t ORDER BY id
    SELECT j ->> 'a', (j -> 'b')::text, j -> 'b' ->> -1, j -> 'b' ->> '0', j ->> 0, j ->> 'n', (j -> 'n')::text, j ->> 'q,"', json_extract_path_text(j -> 'b', '1') FROM (SELECT ' {"a": 1, "b": [1.50, {"c": "]"}, "\\u00e9\\\\"], "a" : 1.50e0, "n": null, "q,\\"": [] } '::json AS j) s
    SELECT date_part('month', 'infinity'::timestamp), extract(year FROM NULL::date), 0::float8 * 1e-300::float8, power(10.0, 20)::float8
    SELECT sum(id * INTERVAL '1 month 1 day')::text, avg(id * INTERVAL '1 month')::text, sum(ts - '2027-03-01')::text, sum(NULL::interval) FROM t
    SELECT (sum(id * INTERVAL '1 month') OVER (ORDER BY id ROWS 1 PRECEDING))::text FROM t ORDER BY id
    SELECT percentile_cont(0.3) WITHIN GROUP (ORDER BY id * INTERVAL '1 month')::text, percentile_cont(0.4) WITHIN GROUP (ORDER BY ts - '2027-03-01' DESC)::text, percentile_cont(0.5) WITHIN GROUP (ORDER BY size) FROM t
    SELECT 'rate ' || '0.25'::numeric, (-0.25)::numeric(4, 4)::text, concat(0.5::numeric(1, 1)), to_json(0.25::numeric(2, 2))
    SELECT 'abc' OPERATOR(pg_catalog.!~) 'b', 'abc' OPERATOR(pg_catalog.!~*) 'B', (CHAR 'abc')::text, 'abc'::char::text, 'abc'::NATIONAL CHARACTER VARYING(2) AS a, 'abc'::NCHAR VARYING(2) AS b, 'abc'::NATIONAL CHAR::text
    SELECT g FROM generate_series(DATE '2024-03-10', TIMESTAMP '2024-03-10 01:00', INTERVAL '1 hour') g
    SELECT generate_series(TIMESTAMP '2024-03-09 23:00', DATE '2024-03-10', INTERVAL '1 hour'), generate_series(DATE '2024-03-09', DATE '2024-03-10', INTERVAL '1 day')
    SELECT make_date(year => 2024, month => 4, day => 3), make_time(hour => 1, min => 2, sec => 3)
    SELECT ARRAY(SELECT x::text FROM generate_series(8, 11) x ORDER BY x), ARRAY(SELECT x::text FROM generate_series(8, 11) g(x) ORDER BY g.x) AS a, ARRAY(SELECT DISTINCT -x AS x FROM generate_series(8, 11) x ORDER BY x DESC) AS b
    SELECT ARRAY(SELECT DISTINCT unnest(ARRAY[2, 1, 2]) ORDER BY unnest), ARRAY(SELECT -id AS "ID" FROM t ORDER BY id) AS a, ARRAY(SELECT lower(s) AS s FROM (VALUES ('B'), ('a')) v(s) ORDER BY s COLLATE "C") AS b
""") + ["SELECT /* a\u3000b */ 'AAPL' ~ '^AA', 1e-1 + 2e-1"]  # fmt: skip

# A parameter that is used twice, as text that has no type.
REPEATED = [
    ("tz <= $1 AND day = $1::date", "2027-03-15 02:00:00+00"), ("ts >= $1 AND day >= $1", "2027-03-14 05:00"),
    ("day = $1 AND ts > $1", "2027-03-14 12:00"), ("px < $1 AND size < $1", "7.5"), ("f4 = $1 AND f8 < $1", "0.2"),
    ("tz > $1 AND tz < $1 + INTERVAL '1 day'", "2027-03-14"), ("ts >= $1 AND ts - INTERVAL '1 day' < INTERVAL '1 hour' + $1", "2027-03-14 05:00"),
    ("day <= $1 AND day > $1 - 2", "2027-03-15"), ("tz BETWEEN $1 AND $1 + id * INTERVAL '1 day'", "2027-03-01"),
    ("ts - ts < $1 AND ts - ts > $1 - INTERVAL '2 hours'", "1 hour"), ("id > $1 AND id < $1 + 3", "1"),
]  # fmt: skip

# PostgreSQL gives NUMERICs for these, and Lacuna the nearest floats if it is asked for floats.
ESTIMATED = selects("""
    sqrt(px + 3) ¦ ln(1 + id * 0.00000000000000000001) ¦ log(px + 3) ¦ log(2, id) ¦ exp(px) ¦ power(1.00000010000000000, 10000000 * id) ¦ (px - 1) ^ 3
    stddev(big) OVER (ORDER BY id) ¦ variance(size + 1800000000000000000) OVER (ORDER BY id ROWS 2 PRECEDING) ¦ var_pop(px + 10000000000000) OVER () ¦ stddev_pop(px) OVER (PARTITION BY ok)
""")  # fmt: skip

# Parameters as text, which has no type.
UNTYPED = [
    ("px > %s", "100.255"), ("px = %s", "100.251"), ("px * %s > 0.0001", "0.3333"), ("size = %s", "7"), ("f4 = %s", "0.1"),
    ("px IN (SELECT px FROM t WHERE px >= %s)", "0.00041"), ("%s < px", "0.29999"), ("coalesce(px, %s) > 1", "1.00001"),
    ("day = %s", "2027-03-14T00:00:00.000+09:00"), ("ts >= %s", "2027-03-13 20:30:00-05"), ("tz >= %s", "2027-03-13 20:30:00-05"),
    ("clock > %s", "09:30:00-05"), ("raw = %s", "\\x0102"), ("sym LIKE %s", "ES\\_H7"), ("sym ~ %s", "H7"), ("ok = %s", "t"),
    ("size = ANY(%s)", "{100,7}"), ("px = ANY(%s)", "{100.251,0.3}"), ("size <> ALL(%s)", None), ("px > %s", None), ("%s = ANY(nums)", "2"),
    ("px = %s::numeric", "0.00041"), ("size = ANY(%s::int[])", "{3}"), ("tz > now() - %s::interval - INTERVAL '1000 years'", "1.5 days"),
]  # fmt: skip
