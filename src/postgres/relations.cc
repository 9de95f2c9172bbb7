#include "postgres/relations.h"

#include <format>
#include <map>
#include <ranges>
#include <set>

#include "postgres/types.h"
#include "postgres/words.h"

namespace lacuna::postgres {
namespace {

using Texts = std::map<std::string_view, std::string_view>;

// A column is an integer, unless a sign after its name says text ('), boolean (?) or array (*).
const Texts& EmptyRelations() {
  static const Texts kColumns = {
      {"pg_am", "oid amname' amtype'"},
      {"pg_attrdef", "oid adrelid adnum adbin'"},
      {"pg_collation", "oid collname' collnamespace"},
      {"pg_constraint",
       "oid conname' connamespace contype' conrelid contypid conindid conparentid confrelid "
       "conkey* confkey* confupdtype' confdeltype' confmatchtype' condeferrable? condeferred? "
       "convalidated? conbin'"},
      {"pg_depend", "classid objid objsubid refclassid refobjid refobjsubid deptype'"},
      {"pg_description", "objoid classoid objsubid description'"},
      {"pg_enum", "oid enumtypid enumsortorder enumlabel'"},
      {"pg_extension", "oid extname' extnamespace extversion'"},
      {"pg_foreign_table", "ftrelid ftserver"},
      {"pg_index",
       "indexrelid indrelid indnatts indnkeyatts indisunique? indisprimary? indisclustered? "
       "indisvalid? indisreplident? indkey* indclass* indoption* indexprs' indpred'"},
      {"pg_indexes", "schemaname' tablename' indexname' indexdef'"},
      {"pg_inherits", "inhrelid inhparent inhseqno"},
      {"pg_matviews", "schemaname' matviewname' definition'"},
      {"pg_opclass", "oid opcname' opcmethod opcintype opcdefault?"},
      {"pg_partitioned_table", "partrelid partstrat' partattrs*"},
      {"pg_policy", "oid polname' polrelid"},
      {"pg_proc", "oid proname' pronamespace prokind' prorettype proargtypes*"},
      {"pg_publication", "oid pubname'"},
      {"pg_range", "rngtypid rngsubtype rngmultitypid"},
      {"pg_rewrite", "oid rulename' ev_class"},
      {"pg_sequence", "seqrelid seqtypid seqstart seqincrement seqmax seqmin seqcache seqcycle?"},
      {"pg_shdescription", "objoid classoid description'"},
      {"pg_statistic_ext", "oid stxrelid stxname'"},
      {"pg_tablespace", "oid spcname'"},
      {"pg_trigger", "oid tgrelid tgname' tgisinternal?"}};
  return kColumns;
}

std::string EmptySql(std::string_view columns) {
  static const std::map<char, std::string_view> kSigns = {
      {'\'', "TEXT"}, {'?', "BOOLEAN"}, {'*', "SMALLINT[]"}};
  std::string sql;
  for (const auto part : std::views::split(columns, ' ')) {
    std::string_view name(part.begin(), part.end());
    const auto sign = kSigns.find(name.back());
    if (sign != kSigns.end()) name.remove_suffix(1);
    sql += std::format("{} NULL::{} AS {}", sql.empty() ? "SELECT" : ",",
                       sign != kSigns.end() ? sign->second : "INTEGER", name);
  }
  return sql + " LIMIT 0";
}

std::string TypesSql(const Settings& settings) {
  static const std::map<Oid, std::string_view> kNanosecondTypes = {
      {kTime, "|TIME_NS"},
      {kTimestamp, "|TIMESTAMP_NS"},
      {kTimestamptz, "|TIMESTAMPTZ_NS"},
      {kInterval, "|DURATION"}};
  // The functions of these have names such as date_in, and those of the others such as boolin.
  static const std::set<Oid> kWithUnderscore = {kDate,      kInterval,    kJson, kNumeric,
                                                kTimestamp, kTimestamptz, kTime, kUuid};
  std::string rows;
  for (const Type& type : kTypes) {
    const bool cut = settings.cuts_nanoseconds() && kNanosecondTypes.contains(type.oid);
    rows += std::format(
        "{0}({1}, {2}, 0, {3}, '{4}', '{5}', '{4}{6}', '{7}{8}'), "
        "({2}, 0, {1}, -1, '_{4}', '{5}[]', 'array_', '')",
        rows.empty() ? "" : ", ", int{type.oid}, type.array_oid, type.bytes, type.name,
        type.sql_name, kWithUnderscore.contains(type.oid) ? "_" : "", type.engine_types,
        cut ? kNanosecondTypes.at(type.oid) : "");
  }
  return std::format(R"(SELECT *, 11 AS typnamespace, 10 AS typowner, 'b' AS typtype,
      0 AS typbasetype, 0 AS typrelid, 0 AS typcollation, -1 AS typtypmod, 0 AS typndims,
      false AS typnotnull, true AS typisdefined, ',' AS typdelim, NULL::TEXT AS typdefault,
      CASE WHEN typelem <> 0 THEN 'A' WHEN oid = 16 THEN 'B' WHEN oid = 1186 THEN 'T'
        WHEN oid IN (20, 21, 23, 26, 700, 701, 1700) THEN 'N' WHEN oid IN (19, 25, 1042, 1043) THEN 'S'
        WHEN oid IN (1082, 1083, 1114, 1184) THEN 'D' ELSE 'U' END AS typcategory,
      stem || 'in' AS typinput, stem || 'out' AS typoutput, stem || 'recv' AS typreceive,
      stem || 'send' AS typsend
    FROM (VALUES {}) t(oid, typarray, typelem, typlen, typname, sql_name, stem, engine_types))",
                     rows);
}

std::string SettingsSql(const Settings& settings) {
  std::string rows;
  for (const std::string& name : settings.Names()) {
    rows += std::format("{}({}, {})", rows.empty() ? "" : ", ", SqlString(name),
                        SqlString(settings.Get(name)));
  }
  return std::format("FROM (VALUES {}) t(name, setting)", rows);
}

// A table's number comes from its name, so that it holds from one query to the next.
const Texts& OtherRelations() {
  static const Texts kRelations = {
      // A list of plain items is an array of their type.
      {"pg_attribute",
       R"(SELECT (hash(table_name) >> 34)::INT + 16384 AS attrelid, column_name AS attname,
          ordinal_position::SMALLINT AS attnum, if(item = data_type, t.oid, t.typarray) AS atttypid,
          if(item = data_type, t.typlen, -1) AS attlen, (item <> data_type)::INT AS attndims,
          coalesce(TRY_CAST(regexp_extract(item, '^DECIMAL.(\d+)', 1) AS INT) * 65536 +
            TRY_CAST(regexp_extract(item, ',(\d+).$', 1) AS INT) + 4, -1) AS atttypmod,
          false AS attnotnull, false AS attisdropped, false AS atthasdef, 0 AS attcollation,
          '' AS attidentity, '' AS attgenerated, 'p' AS attstorage, '' AS attcompression,
          -1 AS attstattarget, NULL::TEXT[] AS attacl
        FROM (SELECT *, regexp_replace(data_type, '^([A-Z_ ]+[(0-9,)]*)\[\d*\]$', '\1') AS item
          FROM information_schema.columns)
        JOIN pg_type t ON t.oid = (SELECT coalesce(min(oid), 25)
          FROM pg_type WHERE regexp_full_match(item, engine_types)))"},
      {"pg_class", R"(SELECT (hash(table_name) >> 34)::INT + 16384 AS oid, table_name AS relname,
          2200 AS relnamespace, if(table_type = 'VIEW', 'v', 'r') AS relkind,
          10 AS relowner, 0 AS relam, 0 AS relchecks,
          false AS relhasindex, false AS relhasrules, false AS relhastriggers, false AS relhassubclass,
          false AS relrowsecurity, false AS relforcerowsecurity, false AS relispartition,
          0 AS reltablespace, 0 AS reloftype, 0 AS reltoastrelid, 0 AS reltype, -1.0::REAL AS reltuples,
          0 AS relpages, 'p' AS relpersistence, 'd' AS relreplident, NULL::TEXT[] AS reloptions,
          NULL::TEXT[] AS relacl
        FROM information_schema.tables)"},
      {"pg_database",
       R"(SELECT 1 AS oid, 'lacuna' AS datname, 10 AS datdba, 6 AS encoding, 'C' AS datcollate,
          'C' AS datctype, NULL::TEXT[] AS datacl, true AS datallowconn, false AS datistemplate)"},
      {"pg_namespace", R"(SELECT *, 10 AS nspowner, NULL::TEXT[] AS nspacl
        FROM (VALUES (11, 'pg_catalog'), (2200, 'public')) t(oid, nspname))"},
      {"pg_roles", "SELECT 10 AS oid, 'lacuna' AS rolname, false AS rolsuper, true AS rolcanlogin"},
      {"pg_tables",
       "SELECT 'public' AS schemaname, table_name AS tablename, 'lacuna' AS tableowner FROM "
       "information_schema.tables WHERE table_type <> 'VIEW'"},
      {"pg_user", "SELECT 10 AS usesysid, 'lacuna' AS usename, false AS usesuper"},
      {"pg_views", R"(SELECT 'public' AS schemaname, table_name AS viewname, 'lacuna' AS viewowner,
          NULL::TEXT AS definition FROM information_schema.tables WHERE table_type = 'VIEW')"},
  };
  return kRelations;
}

}  // namespace

std::optional<std::string> RelationSql(std::string_view name, const Settings& settings) {
  if (name == "pg_type") return TypesSql(settings);
  if (name == "pg_settings") return SettingsSql(settings);
  if (IsAlwaysEmpty(name)) return EmptySql(EmptyRelations().at(name));
  const auto found = OtherRelations().find(name);
  return found != OtherRelations().end() ? std::optional<std::string>(found->second) : std::nullopt;
}

bool IsAlwaysEmpty(std::string_view name) { return EmptyRelations().contains(name); }

std::optional<std::string_view> FunctionSql(std::string_view name) {
  static const Texts kFunctions = {
      {"col_description", "NULL::TEXT"},
      {"current_database", "'lacuna'"},
      {"current_schema", "'public'"},
      {"current_schemas", "if({0}, ['pg_catalog', 'public'], ['public'])"},
      {"current_setting",
       R"((SELECT coalesce(min(_value), error('current_setting knows only those in pg_settings'))
        FROM pg_settings _(_name, _value) WHERE lower(_name) = lower({0})))"},
      {"format_type",
       R"((SELECT if(_.oid IN (1700, 1231) AND ({1}) > 0, replace(sql_name, 'numeric',
          'numeric(' || (({1}) - 4) // 65536 || ',' || (({1}) - 4) % 65536 || ')'), sql_name)
        FROM pg_type _ WHERE _.oid = ({0})))"},
      {"obj_description", "NULL::TEXT"},
      {"pg_backend_pid", "0"},
      {"pg_database_size", "NULL::BIGINT"},
      {"pg_encoding_to_char", "'UTF8'"},
      {"pg_get_constraintdef", "NULL::TEXT"},
      {"pg_get_expr", "NULL::TEXT"},
      {"pg_get_indexdef", "NULL::TEXT"},
      {"pg_get_keywords", "(SELECT keyword_name AS word FROM duckdb_keywords())"},
      {"pg_get_serial_sequence", "NULL::TEXT"},
      {"pg_get_userbyid", "'lacuna'"},
      {"pg_get_viewdef", "NULL::TEXT"},
      {"pg_is_in_recovery", "false"},
      {"pg_relation_size", "NULL::BIGINT"},
      {"pg_size_pretty", "if(({0}) IS NULL, NULL::TEXT, error('use format_bytes'))"},
      {"pg_table_size", "NULL::BIGINT"},
      {"pg_total_relation_size", "NULL::BIGINT"},
      {"pg_table_is_visible", "true"},
      {"pg_type_is_visible", "true"},
      {"shobj_description", "NULL::TEXT"},
      {"to_regclass", R"((SELECT relname FROM pg_class
        WHERE replace({0}, '"', '') IN (relname, 'public.' || relname)))"},
      {"to_regtype", "(SELECT oid FROM pg_type WHERE ({0}) IN (typname, sql_name))"},
      {"version", "'PostgreSQL 14.0 (Lacuna " LACUNA_VERSION ")'"},
  };
  const auto found = kFunctions.find(name);
  return found != kFunctions.end() ? std::optional(found->second) : std::nullopt;
}

const std::string_view kColumnsSql = R"(
    SELECT 'lacuna' AS table_catalog, 'public' AS table_schema, relname AS table_name,
      attname AS column_name, attnum::INT AS ordinal_position, NULL::TEXT AS column_default,
      'YES' AS is_nullable, if(typelem = 0, sql_name, 'ARRAY') AS data_type,
      NULL::INT AS character_maximum_length,
      CASE t.oid WHEN 1700 THEN (nullif(atttypmod, -1) - 4) // 65536 WHEN 700 THEN 24 WHEN 701 THEN 53
        WHEN 21 THEN 16 WHEN 23 THEN 32 WHEN 20 THEN 64 END AS numeric_precision,
      CASE WHEN t.oid = 1700 THEN (nullif(atttypmod, -1) - 4) % 65536
        WHEN t.oid IN (20, 21, 23) THEN 0 END AS numeric_scale,
      'pg_catalog' AS udt_schema, typname AS udt_name
    FROM pg_attribute JOIN pg_class c ON c.oid = attrelid JOIN pg_type t ON t.oid = atttypid
    ORDER BY relname, attnum)";

const std::string_view kTypesForAsyncpg = R"(
    SELECT oid, 'pg_catalog' AS ns, typname AS name, typtype::BLOB AS kind, NULL AS basetype,
      typelem AS elemtype, typdelim::BLOB AS elemdelim, NULL AS range_subtype, NULL AS attrtypoids,
      NULL AS attrnames, 0 AS depth, NULL AS basetype_name, typname[2:] AS elemtype_name,
      NULL AS range_subtype_name
    FROM pg_type WHERE oid = ANY($p1::BIGINT[]))";

}  // namespace lacuna::postgres
