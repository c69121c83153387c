// Usage: node book-with-mysql2.js SQL_URL DATABASE_URL. Books cabs 1 and 2, and fails to book cab 3.
import assert from "node:assert/strict";
import mysql from "mysql2/promise";

const options = { supportBigNumbers: true, dateStrings: true, jsonStrings: true, timezone: "Z" };
const [port, server] = await Promise.all(process.argv.slice(2).map((uri) => mysql.createConnection({ uri, ...options })));
const bookCab = async (id) => (await port.execute("UPDATE cab SET status = ? WHERE id = ?", ["booked", id]))[0];

await port.execute("SET @dejima_idempotency_key = ?", ["cab '1'"]);
assert.equal((await bookCab(1)).changedRows, 1);
assert.deepEqual((await port.execute("SELECT dejima_outcome(?)", ["cab '1'"]))[0], [{ dejima_outcome: "committed" }]);
await assert.rejects(bookCab(3), { errno: 1644, message: /out of service/ });
await port.beginTransaction();
await assert.rejects(port.execute("INSERT INTO cab (plate) VALUES (?)", ["A"]), { code: "ER_DUP_ENTRY" });
assert.equal((await bookCab(2)).affectedRows, 1);
const [note, photo] = ["\\'); DELETE FROM cab; -- ? 🚕", Buffer.from([0, 255, 39])];
const insert = "INSERT INTO ride (cab_id, fare, start_time, note, photo) VALUES (2, ?, ?, ?, ?)";
const [{ insertId }] = await port.execute(insert, [null, new Date("2030-03-31T01:30:00.250Z"), note, photo]);
await port.commit();
assert.deepEqual((await server.query("SELECT * FROM ride"))[0], [
  { id: insertId, cab_id: 2, fare: null, start_time: "2030-03-31 01:30:00.250000", note, photo },
]);

for (const method of ["execute", "query"]) {
  const readSample = async (client) => (await client[method]("SELECT * FROM sample ORDER BY id LIMIT ?", [method === "query" ? 2 : "2"]))[0];
  assert.deepEqual(await readSample(port), await readSample(server));
}

// A pool resets a connection in this way.
await port.query("BEGIN");
await port.query("DELETE FROM ride");
await port.changeUser({});
assert.deepEqual((await port.query("SELECT count(*) AS n FROM ride"))[0], [{ n: 1 }]);
await assert.rejects(port.changeUser({ password: "wrong" }), { errno: 1045 });
await server.end();
