// Usage: node book.js SQL_URL. Books vehicles 1 and 2, and fails to book vehicle 13.
import assert from "node:assert/strict";
import pg from "pg";

const client = new pg.Client({ connectionString: process.argv[2] });
await client.connect();
const bookVehicle = (id) => client.query("UPDATE vehicle SET status = $1 WHERE id = $2 RETURNING status", ["booked", id]);

assert.deepEqual((await bookVehicle(1)).rows, [{ status: "booked" }]);
await assert.rejects(bookVehicle(13), { code: "23000", message: /out of service/ });
await client.query("BEGIN");
assert.equal((await bookVehicle(2)).rowCount, 1);
await client.query("COMMIT");
await client.query("BEGIN");
await client.query("SELECT status FROM vehicle WHERE id = $1 FOR UPDATE", [13]);
await bookVehicle(3);
await bookVehicle(13);
await assert.rejects(client.query("COMMIT"), { code: "23000", message: /out of service/ });

// node-postgres sends every parameter as untyped text, which SQLite would order after all numbers.
const { rows } = await client.query("SELECT status FROM vehicle WHERE id + 0 < $1", [2]);
assert.deepEqual(rows, [{ status: "booked" }]);
await client.end();
