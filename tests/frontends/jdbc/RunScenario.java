import java.sql.Connection;
import java.sql.Date;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.TimeZone;

/** Arguments: the JDBC URL, the user, the password and the name of a scenario. */
public class RunScenario {
    public static void main(String[] arguments) throws SQLException {
        try (var connection = DriverManager.getConnection(arguments[0], arguments[1], arguments[2])) {
            switch (arguments[3]) {
                case "date" -> deleteBeforeDate(connection);
                case "batch" -> repeatKeyedBatch(connection);
                case "cursor" -> recoverDuringFetch(connection);
                default -> throw new IllegalArgumentException(arguments[3]);
            }
        }
    }

    static void deleteBeforeDate(Connection connection) throws SQLException {
        TimeZone.setDefault(TimeZone.getTimeZone("Asia/Tokyo"));
        var statement = connection.prepareStatement("DELETE FROM entry WHERE created_at < ?");
        statement.setDate(1, Date.valueOf("2027-01-09"));
        statement.executeUpdate();
    }

    static void repeatKeyedBatch(Connection connection) throws SQLException {
        for (int attempt = 0; attempt < 2; attempt++) {
            connection.createStatement().execute("SET dejima.idempotency_key = 'batch'");
            var sql = "INSERT INTO receipt (amount) VALUES (?)";
            var statement = connection.prepareStatement(sql, new String[] {"id"});
            for (int amount = 1; amount <= 3; amount++) {
                statement.setInt(1, amount);
                statement.addBatch();
            }
            statement.executeBatch();
        }
    }

    static void recoverDuringFetch(Connection connection) throws SQLException {
        connection.setAutoCommit(false);
        var query = connection.prepareStatement("SELECT id FROM entry ORDER BY id");
        query.setFetchSize(1);
        for (var rows = query.executeQuery(); rows.next(); ) {
            var savepoint = connection.setSavepoint();
            try {
                connection.createStatement().execute("INSERT INTO entry (id) VALUES (1)");
            } catch (SQLException error) {
                System.out.println(rows.getInt(1) + "\t" + error.getSQLState());
            }
            connection.rollback(savepoint);
        }
    }
}
