package com.cireda.ledger.server.archive;

import com.google.crypto.tink.Aead;
import com.google.crypto.tink.InsecureSecretKeyAccess;
import com.google.crypto.tink.KeysetHandle;
import com.google.crypto.tink.RegistryConfiguration;
import com.google.crypto.tink.TinkJsonProtoKeysetFormat;
import com.google.crypto.tink.aead.AeadConfig;
import com.google.crypto.tink.aead.PredefinedAeadParameters;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;

/** An archive's key file: a Tink keyset in JSON. */
public final class ArchiveKeys {
  private ArchiveKeys() {}

  /** Returns the content of a key file with a new AES-256-GCM key. */
  public static String generateKey() throws GeneralSecurityException {
    AeadConfig.register();
    return TinkJsonProtoKeysetFormat.serializeKeyset(
        KeysetHandle.generateNew(PredefinedAeadParameters.AES256_GCM, RegistryConfiguration.get()),
        RegistryConfiguration.get(),
        InsecureSecretKeyAccess.get());
  }

  static Aead readKey(Path keyFile) throws IOException {
    try {
      AeadConfig.register();
      return TinkJsonProtoKeysetFormat.parseKeyset(
              new String(Files.readAllBytes(keyFile), StandardCharsets.UTF_8),
              RegistryConfiguration.get(),
              InsecureSecretKeyAccess.get())
          .getPrimitive(RegistryConfiguration.get(), Aead.class);
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw new IOException(
          keyFile
              + " is not an archive key: expected the UTF-8 JSON that 'cireda cluster archive create-key' writes",
          e);
    }
  }
}
