from django.db import models


class Ride(models.Model):
    fare = models.IntegerField()
    remark = models.CharField(max_length=200, default="none", db_index=True)


class Receipt(models.Model):
    ride = models.ForeignKey(Ride, on_delete=models.CASCADE)
    details = models.JSONField(default=dict)
    created_at = models.DateTimeField(auto_now_add=True)
