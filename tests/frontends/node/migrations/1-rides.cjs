exports.up = (query, { INTEGER }) =>
  query.createTable("rides", { id: { type: INTEGER, primaryKey: true, autoIncrement: true }, fare: INTEGER });
