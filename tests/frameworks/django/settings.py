import os

from psycopg.conninfo import conninfo_to_dict

_KEYS = {"dbname": "NAME", "user": "USER", "password": "PASSWORD", "host": "HOST", "port": "PORT"}
_connection = {_KEYS[key]: value for key, value in conninfo_to_dict(os.environ["DATABASE_URL"]).items()}

DATABASES = {"default": {"ENGINE": "django.db.backends.postgresql", **_connection}}
DEFAULT_AUTO_FIELD = "django.db.models.BigAutoField"
INSTALLED_APPS = ["django.contrib.contenttypes", "django.contrib.sessions", "rides"]
