import java.net.URI;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.OffsetDateTime;

/** Migrates as Flyway does, under an advisory lock and with a history table, or books rides. */
public class Rides {
    public static void main(String[] arguments) throws Exception {
        var uri = new URI(System.getenv("DATABASE_URL"));
        var login = uri.getUserInfo().split(":");
        var url = "jdbc:postgresql://" + uri.getHost() + ":" + uri.getPort() + uri.getPath();
        try (var connection = DriverManager.getConnection(url, login[0], login[1])) {
            connection.setAutoCommit(false);
            switch (arguments[0]) {
                case "create" -> runMigration(connection, "CREATE TABLE rides (id serial PRIMARY KEY, fare int)");
                case "migrate" -> runMigration(connection,
                    "ALTER TABLE rides ADD remark varchar(200) NOT NULL DEFAULT 'none'",
                    "CREATE INDEX ON rides (remark)",
                    "CREATE TABLE receipts (ride_id int PRIMARY KEY REFERENCES rides, created_at timestamptz)",
                    "INSERT INTO receipts SELECT id, now() FROM rides");
                case "revert" -> runMigration(connection, "DROP TABLE receipts", "ALTER TABLE rides DROP remark");
                default -> bookRides(connection);
            }
        }
    }

    static void runMigration(Connection connection, String... statements) throws SQLException {
        var statement = connection.createStatement();
        statement.execute("SELECT pg_try_advisory_xact_lock(4711)");
        if (!connection.getMetaData().getTables(null, connection.getSchema(), "history", null).next()) {
            statement.execute("CREATE TABLE history (script text, installed_on timestamp DEFAULT now())");
        }
        var insert = connection.prepareStatement("INSERT INTO history (script) VALUES (?)");
        for (var sql : statements) {
            statement.execute(sql);
            insert.setString(1, sql);
            insert.addBatch();
        }
        insert.executeBatch();
        connection.commit();
    }

    static void bookRides(Connection connection) throws SQLException {
        bookRide(connection, 5);
        try {
            bookRide(connection, 5000);
        } catch (SQLException error) {
            if (!error.getSQLState().equals("23000") || !connection.isValid(10)) {
                throw error;
            }
            System.out.println(error.getMessage());
        }
    }

    static void bookRide(Connection connection, int surcharge) throws SQLException {
        var insert = connection.prepareStatement("INSERT INTO rides (fare) VALUES (20)", Statement.RETURN_GENERATED_KEYS);
        insert.executeUpdate();
        var keys = insert.getGeneratedKeys();
        keys.next();
        var update = connection.prepareStatement("UPDATE rides SET fare = fare + ? WHERE id = ANY (?)");
        update.setInt(1, surcharge / 5);
        update.setArray(2, connection.createArrayOf("int", new Integer[] {keys.getInt("id")}));
        for (int index = 0; index < 5; index++) { // The fifth execution makes a named statement.
            update.executeUpdate();
        }
        var receipt = connection.prepareStatement("INSERT INTO receipts VALUES (?, ?)");
        receipt.setInt(1, keys.getInt("id"));
        receipt.setObject(2, OffsetDateTime.now());
        receipt.executeUpdate();
        connection.commit();
    }
}
