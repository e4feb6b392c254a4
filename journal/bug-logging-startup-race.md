# A command could crash while SLF4J started

A model that tested the etcd adapter saw this once, at a load average of 160, and not in 136 further runs.

## How it showed

`task wait` ended with "Delegate logger cannot be null", and then an `ExceptionInInitializerError`.

## Cause

`LibraryPreloader` initialized SLF4J on one thread while others created loggers. SLF4J hands those threads substitutes, and replays their
calls afterward. A substitute that misses the replay's first pass has no delegate, and the failure is permanent. This is inferred from
the stack trace; the crash itself was not reproduced.

## Fix

The main thread initializes SLF4J before it starts any thread that can log.

## Cost

Logback's initialization no longer overlaps with building the command model. The difference was not measured.

## Test

`LibraryPreloaderTest` slows the initialization in a new JVM, and requires that it has ended when the preloader's constructor returns.
