# `kv put` exited 0 without writing a value that starts with `-h`

A model that tested the clients found this.

## How it showed

`tidemark kv put session -hQ3x_9fLm2` printed the usage text and exited 0. The old value stayed. One base64url token in 4,096 starts that
way. `kv get` and `kv delete` did the same for such a key.

## Cause

picocli read the argument as a cluster of short options, matched `-h`, and ignores every other mistake once help is requested.

## Fix

Short options no longer cluster; `-h` is the only one. A `kv` command that gets both a help option and a key or value exits 2, and says
to use `--`. `kv get -h` alone still prints the help, because nothing distinguishes it from a request for that.

## Cost

`kv put KEY --help` is now a usage error.

## Test

`MainTest.usageErrorExitsWithStatusTwo`.
