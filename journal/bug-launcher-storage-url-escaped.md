# The launcher printed a storage URL that nothing accepted

A model that tested the operator's procedures found this.

## How it showed

`cluster up --no-object-store` in a directory with a space or a non-ASCII letter exported a `STORAGE_URL` with `%20`, and `task start`
said that the directory does not exist.

## Cause

`Path.toUri` escapes, and storage URLs are taken literally. The history checker had the same mistake three times.

## Fix

Both build the URL from the plain path. Decoding URLs instead would have moved every backup whose directory has a `%` in its name. The
printed `source` command now quotes its path.

## Cost

None.

## Test

`ClusterPlannerTest.storageUrlOfADirectoryWithASpaceNamesThatDirectory`.
