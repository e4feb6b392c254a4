package io.tidemark.engine.storage;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.TidemarkException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/**
 * An anonymous file in memory, for a library that writes only to paths. Unlike a file in /dev/shm,
 * it ends with the process, and a container's 64 MB limit does not apply. Not thread-safe.
 */
final class MemoryFile implements AutoCloseable {
  private static final MethodHandle MEMFD_CREATE = linkFunction("memfd_create", ADDRESS, JAVA_INT);
  private static final MethodHandle CLOSE = linkFunction("close", JAVA_INT);
  private static final MemorySegment NAME = Arena.global().allocateFrom("tidemark");
  private static final int MFD_CLOEXEC = 1;

  private final int descriptor = callFunction(MEMFD_CREATE, NAME, MFD_CLOEXEC);
  private boolean isClosed;

  MemoryFile() {
    if (descriptor < 0) {
      throw new TidemarkException("memfd_create failed; check the limits on open files and memory");
    }
  }

  /** Returns a path that is valid in this process until {@link #close}. */
  Path getPath() {
    return Path.of("/proc/self/fd/" + descriptor);
  }

  @Override
  public void close() {
    if (!isClosed) {
      isClosed = true; // Another file may get the same descriptor.
      callFunction(CLOSE, descriptor);
    }
  }

  @SuppressWarnings("restricted") // Every Tidemark process enables native access.
  private static MethodHandle linkFunction(String name, MemoryLayout... parameters) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, parameters));
  }

  @CanIgnoreReturnValue
  private static int callFunction(MethodHandle function, Object... arguments) {
    try {
      return (int) function.invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new TidemarkException("cannot call the C library: " + e, e);
    }
  }
}
