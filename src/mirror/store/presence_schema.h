// The tables of the presence database. Changing them means raising the version. Only earlier
// releases wrote to `pins` and `pinned`.
#pragma once

namespace lacuna::mirror {

inline constexpr int kPresenceFormatVersion = 1;
// With the same tables, from the first row that has a window on. A release that knows no segments
// would take their files for lost, pinned or not.
inline constexpr int kPresenceFormatWithSegments = 2;

// Triggers keep the totals, so that starting up reads one row however much is held.
inline constexpr const char* kPresenceSchema = R"sql(
CREATE TABLE totals (
  files INTEGER, held_chunks INTEGER, held_bytes INTEGER, footer_bytes INTEGER,
  allocated_bytes INTEGER, page_bytes INTEGER, clock INTEGER, settles INTEGER);
INSERT INTO totals VALUES (0, 0, 0, 0, 0, 0, 0, 0);

CREATE TABLE files (
  key INTEGER PRIMARY KEY, table_name BLOB, id BLOB, file_size INTEGER, footer_size INTEGER,
  row_groups INTEGER, leaves INTEGER, held_chunks INTEGER, held_bytes INTEGER,
  allocated_bytes INTEGER, loose INTEGER, retired INTEGER, coldest INTEGER,
  UNIQUE (table_name, id));
CREATE TABLE maps (key INTEGER PRIMARY KEY, map BLOB, heat BLOB);
CREATE TRIGGER file_added AFTER INSERT ON files BEGIN
  UPDATE totals SET files = files + 1, held_chunks = held_chunks + new.held_chunks,
    held_bytes = held_bytes + new.held_bytes, footer_bytes = footer_bytes + new.footer_size,
    allocated_bytes = allocated_bytes + new.allocated_bytes;
END;
CREATE TRIGGER file_removed AFTER DELETE ON files BEGIN
  UPDATE totals SET files = files - 1, held_chunks = held_chunks - old.held_chunks,
    held_bytes = held_bytes - old.held_bytes, footer_bytes = footer_bytes - old.footer_size,
    allocated_bytes = allocated_bytes - old.allocated_bytes;
  DELETE FROM maps WHERE key = old.key;
END;

CREATE TABLE places (
  hash_prefix INTEGER, file INTEGER, chunk INTEGER,
  PRIMARY KEY (hash_prefix, file, chunk)) WITHOUT ROWID;
CREATE TABLE place_log (sequence INTEGER PRIMARY KEY, changes BLOB);

CREATE TABLE pages (
  table_name BLOB, id BLOB, number INTEGER, used INTEGER, bytes BLOB, UNIQUE (table_name, id));
CREATE INDEX roots ON pages (table_name, number) WHERE number > 0;
CREATE TRIGGER page_added AFTER INSERT ON pages BEGIN
  UPDATE totals SET page_bytes = page_bytes + length(new.bytes);
END;
CREATE TRIGGER page_removed AFTER DELETE ON pages BEGIN
  UPDATE totals SET page_bytes = page_bytes - length(old.bytes);
END;

CREATE TABLE pins (
  key INTEGER PRIMARY KEY, name BLOB, chunks INTEGER, bytes INTEGER, made_unix_us INTEGER);
CREATE TABLE pinned (hash BLOB, pin INTEGER, PRIMARY KEY (hash, pin)) WITHOUT ROWID
)sql";

}  // namespace lacuna::mirror
