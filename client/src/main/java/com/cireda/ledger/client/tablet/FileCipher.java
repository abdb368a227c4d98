package com.cireda.ledger.client.tablet;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.cireda.ledger.client.AtomicFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import javax.crypto.Cipher;
import javax.crypto.SecretKey;
import javax.crypto.spec.GCMParameterSpec;
import org.jspecify.annotations.Nullable;

/** Encrypts a tablet's files with AES-GCM, if there is a {@code key}. Each is bound to its name. */
record FileCipher(@Nullable SecretKey key) {
  private static final byte[] HEADER = "cireda-aes-gcm\n".getBytes(UTF_8);
  private static final String TRANSFORMATION = "AES/GCM/NoPadding";
  private static final int NONCE_BYTES = 12;
  private static final int TAG_BITS = 128;

  void writeFile(Path file, byte[] content) throws IOException {
    if (key == null) {
      AtomicFiles.writeFile(file, content);
      return;
    }
    try {
      // The provider selects the nonce, as a hardware key store requires.
      Cipher cipher = Cipher.getInstance(TRANSFORMATION);
      cipher.init(Cipher.ENCRYPT_MODE, key);
      cipher.updateAAD(encodeName(file));
      AtomicFiles.writeFile(
          file,
          org.bouncycastle.util.Arrays.concatenate(
              HEADER, cipher.getIV(), cipher.doFinal(content)));
    } catch (GeneralSecurityException e) {
      throw new IOException("key cannot encrypt " + file + ": " + e.getMessage(), e);
    }
  }

  /** Converts a file that was written without a key. */
  void encryptFile(Path file) throws IOException {
    if (key != null) {
      byte[] stored = Files.readAllBytes(file);
      if (!isEncrypted(stored)) {
        writeFile(file, stored);
      }
    }
  }

  private static boolean isEncrypted(byte[] stored) {
    return stored.length >= HEADER.length + NONCE_BYTES
        && Arrays.mismatch(stored, HEADER) == HEADER.length;
  }

  byte[] readFile(Path file) throws IOException {
    byte[] stored = Files.readAllBytes(file);
    int offset = HEADER.length + NONCE_BYTES;
    if (!isEncrypted(stored)) {
      return stored;
    }
    if (key == null) {
      throw new IOException(file + " is encrypted, and needs its key");
    }
    try {
      Cipher cipher = Cipher.getInstance(TRANSFORMATION);
      cipher.init(
          Cipher.DECRYPT_MODE,
          key,
          new GCMParameterSpec(TAG_BITS, stored, HEADER.length, NONCE_BYTES));
      cipher.updateAAD(encodeName(file));
      return cipher.doFinal(stored, offset, stored.length - offset);
    } catch (GeneralSecurityException e) {
      throw new IOException(file + " was encrypted with another key, or is damaged", e);
    }
  }

  private static byte[] encodeName(Path file) {
    return String.valueOf(file.getFileName()).getBytes(UTF_8);
  }
}
