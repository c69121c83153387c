// Runs each line "TYPE<tab>SQL<tab>VALUE..." of stdin ten times as one prepared statement.
// Prints one line per run, with the text of each result value.
import { readFileSync } from "node:fs";
import pg from "pg";

const PARSERS = {
  integer: Number, bigint: BigInt, float: Number, boolean: (text) => text === "true",
  bytes: (text) => Buffer.from(text, "hex"), date: (text) => new Date(`${text}T00:00:00Z`),
  timestamp: (text) => new Date(`${text}Z`), timestamptz: (text) => new Date(text), json: JSON.parse,
};

function formatValue(type, value) {
  if (value instanceof Date) return value.toISOString().slice(0, { date: 10, timestamp: 23 }[type]);
  if (Buffer.isBuffer(value)) return value.toString("hex");
  return type === "json" ? JSON.stringify(value) : String(value);
}

async function main() {
  const client = new pg.Client(process.argv[2]);
  await client.connect();
  for (const [index, line] of readFileSync(0, "utf8").split("\n").entries()) {
    const [type, text, ...texts] = line.split("\t");
    const values = texts.map((each) => (PARSERS[type] ?? String)(each));
    const query = { name: `case_${index}`, text, values: text.includes("ALL ($1)") ? [values] : values, rowMode: "array" };
    for (let run = 0; run < 10; run++) {
      const { rows } = await client.query(query);
      console.log(rows.map(([value]) => formatValue(type, value)).join("\t"));
    }
  }
  await client.end();
}

main();
