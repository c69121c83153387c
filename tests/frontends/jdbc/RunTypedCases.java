import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.math.BigDecimal;
import java.sql.*;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.UUID;
import java.util.stream.Stream;

/** Runs each line "TYPE, SQL, VALUE..." of stdin ten times, and prints the result values of each run. */
public class RunTypedCases {
    static void bindValue(PreparedStatement statement, int index, String type, String text) throws SQLException {
        switch (type) {
            case "integer", "bigint" -> statement.setLong(index, Long.parseLong(text));
            case "float" -> statement.setDouble(index, Double.parseDouble(text));
            case "decimal" -> statement.setBigDecimal(index, new BigDecimal(text));
            case "boolean" -> statement.setBoolean(index, Boolean.parseBoolean(text));
            case "bytes" -> statement.setBytes(index, HexFormat.of().parseHex(text));
            case "date" -> statement.setDate(index, Date.valueOf(text));
            case "timestamp" -> statement.setTimestamp(index, Timestamp.valueOf(text.replace('T', ' ')));
            case "timestamptz" -> statement.setObject(index, OffsetDateTime.parse(text));
            case "uuid" -> statement.setObject(index, UUID.fromString(text));
            case "json" -> statement.setObject(index, text, Types.OTHER);
            default -> statement.setString(index, text);
        }
    }

    static Array createArray(Connection connection, String[] fields) throws SQLException {
        var texts = Stream.of(fields).skip(2);
        return switch (fields[0]) {
            case "integer", "bigint" -> connection.createArrayOf("int8", texts.map(Long::valueOf).toArray(Long[]::new));
            case "float" -> connection.createArrayOf("float8", texts.map(Double::valueOf).toArray(Double[]::new));
            case "bytes" -> connection.createArrayOf("bytea", texts.map(HexFormat.of()::parseHex).toArray(byte[][]::new));
            case "json" -> connection.createArrayOf("jsonb", texts.toArray());
            default -> connection.createArrayOf(fields[0], texts.toArray());
        };
    }

    static Object readValue(ResultSet rows, String type) throws SQLException {
        return switch (type) {
            case "integer", "bigint" -> rows.getLong(1);
            case "float" -> rows.getDouble(1);
            case "decimal" -> rows.getBigDecimal(1);
            case "boolean" -> rows.getBoolean(1);
            case "bytes" -> HexFormat.of().formatHex(rows.getBytes(1));
            case "date" -> rows.getDate(1);
            case "timestamp" -> rows.getTimestamp(1);
            case "timestamptz" -> rows.getObject(1, OffsetDateTime.class);
            default -> rows.getString(1);
        };
    }

    public static void main(String[] arguments) throws Exception {
        try (var connection = DriverManager.getConnection(arguments[0], arguments[1], arguments[2])) {
            for (String line : new BufferedReader(new InputStreamReader(System.in)).lines().toList()) {
                String[] fields = line.split("\t");
                var statement = connection.prepareStatement(fields[1].replaceAll("\\$\\d", "?"));
                for (int run = 0; run < 10; run++) {
                    boolean isArray = fields[1].contains("ALL ($1)");
                    if (isArray) statement.setArray(1, createArray(connection, fields));
                    for (int index = 2; index < fields.length && !isArray; index++) {
                        bindValue(statement, index - 1, fields[0], fields[index]);
                    }
                    var texts = new ArrayList<String>();
                    try (var rows = statement.executeQuery()) {
                        while (rows.next()) texts.add(readValue(rows, fields[0]).toString());
                    }
                    System.out.println(String.join("\t", texts));
                }
            }
        }
    }
}
