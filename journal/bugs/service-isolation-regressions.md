# The isolation of jobs broke three setups

Found by the `stores` tester, a model, in this round's own fixes (`watch_service_upgrade_loses_state`, `watch_service_recipe_fails_with_tls`, `start_hides_linked_store`).

## How it showed

After the upgrade, `obt-watch@` pushed a renamed old checkpoint again, which became `latest`. With TLS, the manual's recipe for that service pushed nothing. A gateway's start
made its store unreadable for other users, if links led to a store inside its data directory.

## Cause

The unit's state file had a new path. Its new user cannot read the CA's certificate in the key directory. The store was exempted from the restriction by comparing paths as text.

## Fix

The unit moves the old state file before it starts, the recipe copies the certificate, and the store is recognized by its inode. The manual also sets `DynamicUser=no`
with `User=`, because the implied `RemoveIPC` could delete the job's shared memory; that is from reading, and was not run.

## Cost

None.

## Test

`test_watch_service_takes_over_the_state_file_of_0_3_0`, which runs the unit's command without systemd, and `tests/roles/node/data_permissions_test.cpp`. The recipe has no test.
