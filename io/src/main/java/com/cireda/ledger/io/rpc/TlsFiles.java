package com.cireda.ledger.io.rpc;

import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;

/**
 * The PEM files of a node's TLS identity.
 *
 * @param caFile the certificate of the issuer of every node's certificate
 * @param certFile valid for server and client use, and naming this node's {@link Peer#host}
 * @param keyFile the private key, in unencrypted PKCS #8
 */
public record TlsFiles(Path caFile, Path certFile, Path keyFile) {
  public TlsFiles {
    if (caFile == null || certFile == null || keyFile == null) {
      throw new IllegalArgumentException("tls requires caFile, certFile and keyFile");
    }
  }

  /**
   * Returns the identity for clients: https-cert.pem and https-key.pem, if they are beside {@code
   * certFile}.
   */
  public TlsFiles selectHttpsFiles() {
    Path httpsCertFile = certFile.resolveSibling("https-cert.pem");
    return Files.exists(httpsCertFile, LinkOption.NOFOLLOW_LINKS)
        ? new TlsFiles(caFile, httpsCertFile, certFile.resolveSibling("https-key.pem"))
        : this;
  }

  public TlsFiles resolveAgainst(Path directory) {
    return new TlsFiles(
        directory.resolve(caFile), directory.resolve(certFile), directory.resolve(keyFile));
  }
}
