from django.db import migrations, models


def issue_receipts(apps, schema_editor):
    for ride in apps.get_model("rides", "Ride").objects.iterator():
        apps.get_model("rides", "Receipt").objects.create(ride=ride)


class Migration(migrations.Migration):
    dependencies = (("rides", "0001_rides"),)
    operations = (
        migrations.AddField("Ride", "note", models.CharField(max_length=20, default="none", db_index=True)),
        migrations.RenameField("Ride", "note", "remark"),
        migrations.AlterField(
            "Ride", "remark", models.CharField(max_length=200, default="none", db_index=True)
        ),
        migrations.AddConstraint(
            "Ride", models.CheckConstraint(condition=models.Q(fare__gte=0), name="has_fare")
        ),
        migrations.CreateModel(
            "Receipt",
            [
                ("id", models.BigAutoField(primary_key=True)),
                ("ride", models.ForeignKey("rides.Ride", on_delete=models.CASCADE)),
                ("details", models.JSONField(default=dict)),
                ("created_at", models.DateTimeField(auto_now_add=True)),
            ],
        ),
        migrations.RunPython(issue_receipts, migrations.RunPython.noop),
    )
