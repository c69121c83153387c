from django.db import migrations, models


class Migration(migrations.Migration):
    operations = (
        migrations.CreateModel(
            "Ride", [("id", models.BigAutoField(primary_key=True)), ("fare", models.IntegerField())]
        ),
    )
