import { DatabaseError, DataTypes, Sequelize } from "sequelize";

const sequelize = new Sequelize(process.env.DATABASE_URL);
const Ride = sequelize.define("ride", { fare: DataTypes.INTEGER }, { timestamps: false });
const Receipt = sequelize.define("receipt", { ride_id: DataTypes.INTEGER, method: DataTypes.ENUM("cash", "card") });

const bookRide = (surcharge) =>
  sequelize.transaction(async (transaction) => {
    const [ride] = await Ride.findOrCreate({ where: { fare: 20 }, transaction });
    await ride.reload({ lock: true, transaction });
    await ride.increment({ fare: surcharge }, { transaction });
    await Receipt.create({ ride_id: ride.id, method: "card" }, { transaction });
  });

await bookRide(5);
await bookRide(5000).catch((error) => {
  if (!(error instanceof DatabaseError)) throw error;
  console.log(error.message);
});
await sequelize.close();
