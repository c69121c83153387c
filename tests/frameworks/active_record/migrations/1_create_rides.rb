class CreateRides < ActiveRecord::Migration[6.1]
  def change
    create_table(:rides) { |table| table.integer :fare }
  end
end
