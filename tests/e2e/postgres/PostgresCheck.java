import java.math.BigDecimal;
import java.sql.*;
import java.util.Properties;
import java.util.TimeZone;

/** Prints what PostgreSQL's JDBC driver gets from the URL in its argument. See test_postgres.py. */
public class PostgresCheck {
  public static void main(String[] arguments) throws SQLException {
    try (Connection connection = DriverManager.getConnection(arguments[0], new Properties())) {
      DatabaseMetaData catalog = connection.getMetaData();
      for (ResultSet tables = catalog.getTables(null, "public", "tic%", new String[] {"TABLE"}); tables.next(); ) {
        System.out.println("table " + tables.getString("TABLE_NAME"));
      }
      for (ResultSet columns = catalog.getColumns(null, "public", "ticks", "%"); columns.next(); ) {
        System.out.println("column " + columns.getString("COLUMN_NAME") + " " + columns.getString("TYPE_NAME"));
      }
      System.out.println("key " + catalog.getPrimaryKeys(null, "public", "ticks").next());

      // From the sixth run on, the driver names the statement and takes its rows in binary.
      PreparedStatement one = connection.prepareStatement(
          "SELECT id, price, ts, ts::TIMESTAMPTZ FROM ticks WHERE id = ? AND price >= ? AND sym <> ?");
      for (int id = 0; id < 8; id++) {
        one.setLong(1, id);
        one.setBigDecimal(2, new BigDecimal("0.00"));
        one.setString(3, "'; --");
        ResultSet row = one.executeQuery();
        row.next();
        System.out.println("row " + row.getLong(1) + " " + row.getBigDecimal(2) + " "
            + row.getTimestamp(3).getNanos() + " " + row.getTimestamp(4).getNanos());
      }
      System.out.println("notice " + one.getWarnings().getMessage());

      ResultSet span = connection.createStatement().executeQuery("SELECT INTERVAL '1 day'");
      span.next();
      System.out.println("types " + catalog.getTypeInfo().next() + " " + span.getObject(1).toString().replaceAll(".* mons | 0 hours.*", ""));
      catalog.getSQLKeywords();
      catalog.getImportedKeys(null, "public", "ticks");
      catalog.getIndexInfo(null, "public", "ticks", false, false);
      catalog.getTablePrivileges(null, "public", "ticks");

      // The driver gives the JVM's zone to the session, and adds its offset to dates and times.
      TimeZone.setDefault(TimeZone.getTimeZone("GMT+05:30"));
      try (Connection zoned = DriverManager.getConnection(arguments[0], new Properties())) {
        PreparedStatement dated = zoned.prepareStatement(
            "SELECT (DATE '2027-01-05' = ?)::int, (TIME '09:30' = ?)::int, extract(hour FROM TIMESTAMPTZ '2027-01-05Z')");
        dated.setDate(1, Date.valueOf("2027-01-05"));
        dated.setTime(2, Time.valueOf("09:30:00"));
        ResultSet row = dated.executeQuery();
        row.next();
        System.out.println("dated " + row.getInt(1) + " " + row.getInt(2) + " " + row.getInt(3));
      }

      connection.setAutoCommit(false);
      connection.setReadOnly(true);
      Statement many = connection.createStatement();
      many.setFetchSize(1000);
      long sum = 0;
      for (ResultSet rows = many.executeQuery("FROM range(10500)"); rows.next(); ) sum += rows.getLong(1);
      System.out.println("sum " + sum);
      connection.commit();

      many.setQueryTimeout(1);
      try {
        many.executeQuery("SELECT count(*) FROM range(1000000000000000)");
      } catch (SQLException error) {
        System.out.println("state " + error.getSQLState());
      }
    }
  }
}
