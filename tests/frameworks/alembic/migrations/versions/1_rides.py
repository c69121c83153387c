import sqlalchemy as sa
from alembic import op

revision, down_revision = "rides", None


def upgrade():
    op.create_table("rides", sa.Column("id", sa.Integer, primary_key=True), sa.Column("fare", sa.Integer))
