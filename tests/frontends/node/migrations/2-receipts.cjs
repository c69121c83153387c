exports.up = async (query, { DATE, ENUM, INTEGER, STRING, TEXT, fn }) => {
  await query.addColumn("rides", "note", { type: STRING, defaultValue: "none" });
  await query.renameColumn("rides", "note", "remark");
  await query.changeColumn("rides", "remark", { type: TEXT, defaultValue: "none", allowNull: false });
  await query.addIndex("rides", ["remark"]);
  await query.createTable("receipts", {
    id: { type: INTEGER, primaryKey: true, autoIncrement: true },
    ride_id: { type: INTEGER, references: { model: "rides" }, onDelete: "CASCADE" },
    method: ENUM("cash", "card"),
    createdAt: { type: DATE, defaultValue: fn("now") },
    updatedAt: DATE,
  });
  await query.addColumn("receipts", "state", ENUM("open", "paid"));
  await query.sequelize.query("INSERT INTO receipts (ride_id) SELECT id FROM rides");
};

exports.down = async (query) => {
  await query.dropTable("receipts");
  await query.removeColumn("rides", "remark");
};
