package com.cireda.ledger.server.archive;

import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;

final class MemoryObjectStore implements ObjectStore {
  private final NavigableMap<String, byte[]> contentsByName = new ConcurrentSkipListMap<>();

  @Override
  public void putObject(String name, byte[] content) {
    contentsByName.put(name, content);
  }

  @Override
  public Optional<byte[]> findObject(String name) {
    return Optional.ofNullable(contentsByName.get(name));
  }

  @Override
  public boolean hasObject(String name) {
    return contentsByName.containsKey(name);
  }

  @Override
  public List<String> listAfter(String directory, String afterName) {
    return contentsByName.tailMap(afterName, false).keySet().stream()
        .filter(name -> name.startsWith(directory + '/'))
        .toList();
  }

  @Override
  public void deleteBefore(String directory, String namePrefix, String firstKept) {
    contentsByName.subMap(directory + '/' + namePrefix, directory + '/' + firstKept).clear();
  }
}
