package com.cireda.ledger.io.file;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads files that hold one secret each. */
public final class SecretFiles {
  private SecretFiles() {}

  /** Ignores a byte order mark and surrounding white space. */
  public static String readSecret(Path file) throws IOException {
    String secret =
        new String(Files.readAllBytes(file), StandardCharsets.UTF_8).replace("\uFEFF", "").strip();
    if (!secret.matches("[ -~]+")) {
      throw new IOException(file + " must have one line of printable ASCII characters, in UTF-8");
    }
    return secret;
  }
}
