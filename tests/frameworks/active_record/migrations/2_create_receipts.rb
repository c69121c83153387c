class CreateReceipts < ActiveRecord::Migration[6.1]
  def change
    enable_extension "pgcrypto"
    add_column :rides, :note, :string, default: "none", null: false
    add_index :rides, :note
    rename_column :rides, :note, :remark
    add_timestamps :rides, default: -> { "CURRENT_TIMESTAMP" }
    create_table :receipts, id: :uuid do |table|
      table.references :ride, null: false, foreign_key: true
      table.jsonb :details
      table.string :tags, array: true, default: []
    end
    up_only { execute "INSERT INTO receipts (ride_id) SELECT id FROM rides" }
  end
end
