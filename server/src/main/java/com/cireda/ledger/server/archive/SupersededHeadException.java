package com.cireda.ledger.server.archive;

import java.io.IOException;

/** Another writer has continued the archive, as the previous one may during a handover. */
final class SupersededHeadException extends IOException {
  private static final long serialVersionUID = 1;

  SupersededHeadException() {
    super("its head was replaced by another writer");
  }
}
