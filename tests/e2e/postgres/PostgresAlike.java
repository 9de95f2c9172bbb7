import java.math.BigDecimal;
import java.sql.*;
import java.time.*;
import java.util.TimeZone;

/** Prints what JDBC gets from the table t at the URL in its argument. See test_postgres_dialect.py. */
public class PostgresAlike {
  static void print(ResultSet rows) throws SQLException {
    while (rows.next()) {
      for (int i = 1; i <= rows.getMetaData().getColumnCount(); i++) {
        Object value = rows.getObject(i);
        if (value instanceof byte[] bytes) value = java.util.Arrays.toString(bytes);
        if (value instanceof Array array) value = java.util.Arrays.toString((Object[]) array.getArray());
        System.out.print(rows.getMetaData().getColumnTypeName(i) + "=" + value + " ");
      }
      System.out.println();
    }
  }

  public static void main(String[] arguments) throws SQLException {
    TimeZone.setDefault(TimeZone.getTimeZone("GMT+09:00"));
    try (Connection connection = DriverManager.getConnection(arguments[0])) {
      for (ResultSet columns = connection.getMetaData().getColumns(null, "public", "t", "%"); columns.next(); ) {
        for (String field : new String[] {"COLUMN_NAME", "DATA_TYPE", "TYPE_NAME", "COLUMN_SIZE", "DECIMAL_DIGITS"}) {
          System.out.println(columns.getString(field));
        }
      }
      Object[][] filters = {
        {"px > ?", new BigDecimal("100.255")},
        {"f4 = ?", 0.1},
        {"size * ? > 40", 0.4},
        {"day = ?", Date.valueOf("2027-03-14")},
        {"day = ?", LocalDate.of(2027, 3, 14)},
        {"clock > ?", Time.valueOf("09:30:00")},
        {"ts > ?", Timestamp.valueOf("2027-03-14 07:30:01")},
        {"tz > ?", Timestamp.valueOf("2027-03-14 07:30:01")},
        {"tz > ?", OffsetDateTime.parse("2027-03-14T07:30:01-05:00")},
        {"raw = ?", new byte[] {1, 2}},
        {"sym LIKE ?", "ES\\_H7"},
        {"size = ANY(?)", connection.createArrayOf("int4", new Integer[] {7, 100})},
      };
      for (Object[] filter : filters) {
        // In simple mode, the driver of version 42.5.5 sends bytes to no server.
        if (filter[1] instanceof byte[] && arguments[0].endsWith("simple")) continue;
        PreparedStatement query = connection.prepareStatement("SELECT *, ts - '2027-03-01' FROM t WHERE " + filter[0] + " ORDER BY id");
        query.setObject(1, filter[1]);
        // From the sixth run on, the driver names the statement and takes its rows in binary.
        for (int run = 0; run < 6; run++) print(query.executeQuery());
      }
    }
  }
}
