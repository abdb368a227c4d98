package com.cireda.ledger.store;

import java.nio.file.Path;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Whether another program has opened or changed a database, and the files that are the evidence.
 */
final class EditDetector {
  private final OpenRecord openRecord;
  private final TableFileRecord tableRecord;
  private final Supplier<Set<String>> listTableFiles;
  private volatile boolean isEdited;
  private volatile boolean hasForeignWrite;
  private volatile boolean hasLostTableFiles;

  EditDetector(
      OpenRecord openRecord, boolean wasOpenedElsewhere, Supplier<Set<String>> listTableFiles) {
    this.listTableFiles = listTableFiles;
    this.openRecord = openRecord;
    tableRecord = new TableFileRecord(openRecord.directory());
    isEdited = wasOpenedElsewhere;
    // Until detectEdit has read the record, a close must not overwrite it.
    hasLostTableFiles = wasOpenedElsewhere;
  }

  void detectEdit(boolean foundForeignWrite) {
    if (foundForeignWrite) {
      isEdited = true;
      hasForeignWrite = true;
    }
    if (!isEdited) {
      openRecord.writeRecord();
    }
    hasLostTableFiles = isEdited && tableRecord.contradictsFiles(listTableFiles.get());
    recordTableFiles(/* isComplete= */ false);
  }

  /** Precedes a merge, which removes table files. */
  void deleteTableRecord() {
    if (!hasLostTableFiles) {
      tableRecord.deleteRecord();
    }
  }

  /** Keeps a record that is the evidence of a loss. */
  void recordTableFiles(boolean isComplete) {
    if (!hasLostTableFiles) {
      tableRecord.writeRecord(listTableFiles.get(), isComplete);
    }
  }

  boolean hasLostTableFiles() {
    return hasLostTableFiles;
  }

  boolean isEdited() {
    return isEdited;
  }

  boolean hasForeignWrite() {
    return hasForeignWrite;
  }

  void markVerified() {
    if (isEdited) {
      openRecord.writeRecord();
      tableRecord.deleteRecord();
      hasLostTableFiles = false;
      hasForeignWrite = false;
      isEdited = false;
    }
  }

  Path getDirectory() {
    return openRecord.directory();
  }
}
