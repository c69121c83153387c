import sqlalchemy as sa
from alembic import op

revision, down_revision = "receipts", "rides"
payment_method = sa.Enum("cash", "card", name="payment_method")


def upgrade():
    op.add_column("rides", sa.Column("note", sa.String(20)))
    op.execute("UPDATE rides SET note = 'none'")
    op.alter_column(
        "rides", "note", new_column_name="remark", type_=sa.Text, nullable=False, server_default="none"
    )
    op.create_index("rides_by_remark", "rides", ["remark"])
    op.create_table(
        "receipts",
        sa.Column("id", sa.Integer, primary_key=True),
        sa.Column("ride_id", sa.Integer, sa.ForeignKey("rides.id"), nullable=False),
        sa.Column("method", payment_method, comment="How the rider paid"),
        sa.Column("created_at", sa.DateTime, server_default=sa.func.now()),
    )
    op.execute("INSERT INTO receipts (ride_id) SELECT id FROM rides")


def downgrade():
    op.drop_table("receipts")
    payment_method.drop(op.get_bind())
    op.drop_column("rides", "remark")
