package com.cireda.ledger.store;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Shows whether another program has opened a store, and so may have changed it without a sequence
 * number. RocksDB writes a new OPTIONS file at each open, and the record names this class's last.
 * It is deleted before an open, so that a crash leaves none instead of an outdated one.
 */
record OpenRecord(Path directory) {
  private static final Pattern OPTIONS_PATTERN = Pattern.compile("OPTIONS-\\d+");

  /** Returns false, and keeps the record, if another program has opened the store since. */
  boolean deleteIfCurrent() {
    try {
      String recorded = Files.readString(getFile(), StandardCharsets.ISO_8859_1);
      if (OPTIONS_PATTERN.matcher(recorded).matches() && !recorded.equals(findOptionsName())) {
        return false;
      }
      // RocksDB syncs the directory when it opens the store.
      Files.delete(getFile());
      return true;
    } catch (NoSuchFileException _) {
      return true;
    } catch (IOException e) {
      throw new StoreException(StoreException.Reason.IO_ERROR, getFile() + ": " + e, e);
    }
  }

  void writeRecord() {
    try {
      Files.writeString(getFile(), findOptionsName());
    } catch (IOException e) {
      throw new StoreException(StoreException.Reason.IO_ERROR, getFile() + ": " + e, e);
    }
  }

  private String findOptionsName() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .map(file -> String.valueOf(file.getFileName()))
          .filter(OPTIONS_PATTERN.asMatchPredicate())
          .max(Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder()))
          .orElse("");
    }
  }

  private Path getFile() {
    return directory.resolve("opened");
  }
}
