# The libraries' debug logs held secret keys and values

A model that tested the operator's procedures found this.

## How it showed

With `TIDEMARK_LIBRARY_LOG_LEVEL=debug`, a node logged the secret key of an assumed role, its session token, and stored values.

## Cause

The variable set the root level. Below INFO, the HTTP client logs its traffic, the AWS signer its canonical requests, and gRPC its frames.

## Fix

Only ZooKeeper and Curator, which handle metadata alone, may log below INFO. A list of the loggers to silence was proposed, but it would
fail silently with each new library or renamed logger. Tidemark's own debug messages were read, and print neither values nor credentials.

## Cost

The variable no longer enables the debug logs of gRPC, SOFAJRaft or the AWS SDK.

## Test

`LoggingTest`.
