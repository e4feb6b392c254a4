package io.tidemark.simulation.backup;

import io.tidemark.api.UnavailableException;
import io.tidemark.archive.checkpoint.Owner;
import io.tidemark.simulation.environment.Environment;
import io.tidemark.simulation.environment.Fault;
import io.tidemark.simulation.environment.Network;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectSummary;
import io.tidemark.storage.StoredObject;
import io.tidemark.storage.WriteResult;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * One owner's connection to a checkpoint object. A write can land late, or land and seem to fail.
 */
record UnreliableObjectStore(Environment environment, StorageLocation location, Owner owner)
    implements ObjectStore {
  @Override
  public String getUrl() {
    return "memory:///";
  }

  @Override
  public Optional<StoredObject> getObject(String name) {
    if (environment.drawFault(Fault.STORAGE_READ_FAILURE)) {
      throw new UnavailableException("the read of " + name + " timed out");
    }
    return Optional.of(location.readCheckpointObject());
  }

  @Override
  public WriteResult replaceObject(String name, byte[] content, String expectedEtag) {
    if (environment.drawFault(Fault.LATE_STORAGE_WRITE)) {
      environment.scheduleWithin(
          Network.MAX_DELAY_MILLIS,
          () -> location.replaceCheckpointObject(content, expectedEtag, owner));
      return createTimeout(name);
    }
    WriteResult result = location.replaceCheckpointObject(content, expectedEtag, owner);
    if (result instanceof WriteResult.Rejected) {
      environment.incrementCounter("rejected checkpoint writes");
    }
    if (!environment.drawFault(Fault.LOST_STORAGE_REPLY)) {
      return result;
    }
    // A proxy that repeats the request gets a rejection, caused by its own first attempt.
    return environment.drawChance(0.5) ? new WriteResult.Rejected() : createTimeout(name);
  }

  private static WriteResult createTimeout(String name) {
    return new WriteResult.Unknown(new IOException("the write of " + name + " timed out"));
  }

  @Override
  public Optional<byte[]> getRange(String name, long offset, int length) {
    throw new UnsupportedOperationException();
  }

  @Override
  public WriteResult createObject(String name, byte[] content) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Stream<ObjectSummary> listObjects(String directory, String startAfter) {
    throw new UnsupportedOperationException();
  }

  @Override
  public List<String> listDirectories(String directory) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void deleteObjects(Collection<String> names) {
    throw new UnsupportedOperationException();
  }
}
