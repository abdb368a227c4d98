package com.cireda.ledger.server.archive;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** An archive's object is missing or has the wrong content. Repeating the read would not help. */
final class DamagedObjectException extends IOException {
  private static final long serialVersionUID = 1;

  private final String objectName;

  DamagedObjectException(String objectName, String problem, @Nullable Exception cause) {
    super("the archive's object " + objectName + " " + problem, cause);
    this.objectName = objectName;
  }

  String getObjectName() {
    return objectName;
  }
}
