# A standby kept its `.replaced` file for ever

Found by independent testers (models), standbys and access.

An erased value outlived the deadline in a standby's `database.db.replaced`, because only a primary ran the sweeps that delete such
files. A standby now runs that part itself, and both also delete the staging files of interrupted uploads. It costs nothing noticeable.

Test: `test_standby_deletes_its_replaced_file_after_the_retention`.
