package com.cireda.ledger.io.rpc;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Comparator;

/** Checks the validity of PEM certificates. */
public final class CertificateFiles {
  private CertificateFiles() {}

  /** Throws, also a runtime exception, if a running node would refuse to reload {@code files}. */
  public static void checkPeerFiles(TlsFiles files) throws IOException {
    MutualTls.checkFiles(files);
  }

  /** Returns when the first of the certificates in {@code file} expires. */
  public static Instant readExpiry(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      return CertificateFactory.getInstance("X.509").generateCertificates(input).stream()
          .map(certificate -> ((X509Certificate) certificate).getNotAfter().toInstant())
          .min(Comparator.naturalOrder())
          .orElseThrow(() -> new IOException(file + " has no certificate"));
    } catch (GeneralSecurityException e) {
      throw new IOException(file + " has no valid certificate: " + e.getMessage(), e);
    }
  }
}
