package com.cireda.ledger.store;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Names table files that a store must still have. Flushes only add files, and the record is deleted
 * before each merge, so a listed file is missing only if another program has removed it.
 */
record TableFileRecord(Path directory) {
  private static final Pattern NAME_PATTERN = Pattern.compile("/\\d+\\.sst");

  /** Ends a record that a close wrote, after which no flush can have added a file. */
  private static final String COMPLETE_MARK = "complete";

  /** Ignores a partly written name. */
  boolean contradictsFiles(Set<String> liveNames) {
    try {
      List<String> lines = Files.readAllLines(getFile(), StandardCharsets.ISO_8859_1);
      return !lines.stream().filter(NAME_PATTERN.asMatchPredicate()).allMatch(liveNames::contains)
          || (lines.contains(COMPLETE_MARK) && !lines.containsAll(liveNames));
    } catch (NoSuchFileException _) {
      return false;
    } catch (IOException e) {
      throw new StoreException(StoreException.Reason.IO_ERROR, getFile() + ": " + e, e);
    }
  }

  void writeRecord(Set<String> liveNames, boolean isComplete) {
    try {
      Files.writeString(
          getFile(), String.join("\n", liveNames) + "\n" + (isComplete ? COMPLETE_MARK : ""));
    } catch (IOException _) {
      // A shorter record checks fewer files. A full disk must not fail a merge or a close.
    }
  }

  /** RocksDB syncs the directory before it installs the result of a merge. */
  void deleteRecord() {
    try {
      Files.deleteIfExists(getFile());
    } catch (IOException e) {
      throw new StoreException(StoreException.Reason.IO_ERROR, getFile() + ": " + e, e);
    }
  }

  private Path getFile() {
    return directory.resolve(Store.TABLE_RECORD_NAME);
  }
}
