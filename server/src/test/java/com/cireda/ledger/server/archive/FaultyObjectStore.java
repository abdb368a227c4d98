package com.cireda.ledger.server.archive;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** One node's access to a volume, of which {@code missingNames} are lost until they are written. */
record FaultyObjectStore(ObjectStore volume, Set<String> missingNames, Faults faults)
    implements ObjectStore {
  /** A write that may take effect after its request has failed. */
  interface Write {
    void run() throws IOException;
  }

  interface Faults {
    /** Runs before each request. Returns the mount point if the volume is unmounted. */
    default Optional<ObjectStore> beginRequest() throws IOException {
      return Optional.empty();
    }

    default void sendWrite(Write write) throws IOException {
      write.run();
    }
  }

  @Override
  public void putObject(String name, byte[] content) throws IOException {
    Optional<ObjectStore> mountPoint = faults.beginRequest();
    faults.sendWrite(() -> {
      mountPoint.orElse(volume).putObject(name, content);
      if (mountPoint.isEmpty()) {
        missingNames.remove(name);
      }
    });
  }

  @Override
  public Optional<byte[]> findObject(String name) throws IOException {
    ObjectStore store = selectStore();
    return isMissing(store, name) ? Optional.empty() : store.findObject(name);
  }

  @Override
  public boolean hasObject(String name) throws IOException {
    ObjectStore store = selectStore();
    return !isMissing(store, name) && store.hasObject(name);
  }

  @Override
  public List<String> listAfter(String directory, String afterName) throws IOException {
    ObjectStore store = selectStore();
    return store.listAfter(directory, afterName).stream()
        .filter(name -> !isMissing(store, name))
        .toList();
  }

  @Override
  public void deleteBefore(String directory, String namePrefix, String firstKept)
      throws IOException {
    selectStore().deleteBefore(directory, namePrefix, firstKept);
  }

  private ObjectStore selectStore() throws IOException {
    return faults.beginRequest().orElse(volume);
  }

  private boolean isMissing(ObjectStore store, String name) {
    return store.equals(volume) && missingNames.contains(name);
  }
}
