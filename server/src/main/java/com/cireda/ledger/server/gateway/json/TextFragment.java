package com.cireda.ledger.server.gateway.json;

import org.jspecify.annotations.Nullable;

/** JSON text with its escaped form. */
final class TextFragment implements JsonFragment {
  private final byte[] plainBytes;
  private final byte[] escapedBytes;

  TextFragment(byte[] plainBytes) {
    this.plainBytes = plainBytes;
    var escaped = new OutputBuffer(2 * plainBytes.length);
    escaped.writeEscaped(plainBytes, 0, plainBytes.length);
    escapedBytes = escaped.toByteArray();
  }

  @Override
  public void writeTo(OutputBuffer plain, @Nullable OutputBuffer escaped) {
    plain.appendBytes(plainBytes, 0, plainBytes.length);
    if (escaped != null) {
      escaped.appendBytes(escapedBytes, 0, escapedBytes.length);
    }
  }
}
