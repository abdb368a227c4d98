package com.cireda.ledger.server.archive;

import com.google.crypto.tink.InsecureSecretKeyAccess;
import com.google.crypto.tink.KeysetHandle;
import com.google.crypto.tink.RegistryConfiguration;
import com.google.crypto.tink.StreamingAead;
import com.google.crypto.tink.TinkJsonProtoKeysetFormat;
import com.google.crypto.tink.streamingaead.PredefinedStreamingAeadParameters;
import com.google.crypto.tink.streamingaead.StreamingAeadConfig;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;

/** An archive's key file: a Tink keyset in JSON. */
public final class ArchiveKeys {
  private ArchiveKeys() {}

  /**
   * Returns the content of a key file with a new AES-256-GCM key. It encrypts in small segments,
   * because the JVM uses the AES instructions only in code that it calls often
   * (journal/archive.md).
   */
  public static String generateKey() throws GeneralSecurityException {
    StreamingAeadConfig.register();
    return TinkJsonProtoKeysetFormat.serializeKeyset(
        KeysetHandle.generateNew(
            PredefinedStreamingAeadParameters.AES256_GCM_HKDF_4KB, RegistryConfiguration.get()),
        RegistryConfiguration.get(),
        InsecureSecretKeyAccess.get());
  }

  static StreamingAead readKey(Path keyFile) throws IOException {
    try {
      StreamingAeadConfig.register();
      return TinkJsonProtoKeysetFormat.parseKeyset(
              new String(Files.readAllBytes(keyFile), StandardCharsets.UTF_8),
              RegistryConfiguration.get(),
              InsecureSecretKeyAccess.get())
          .getPrimitive(RegistryConfiguration.get(), StreamingAead.class);
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw new IOException(
          keyFile
              + " is not an archive key: expected the UTF-8 JSON that 'cireda cluster archive create-key' writes",
          e);
    }
  }
}
