package com.cireda.ledger.cli.cluster;

import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/**
 * A cluster's private certificate authority, stored in two PEM files. Keys are ECDSA P-256, because
 * browsers reject Ed25519 certificates; Python's strict verification requires the key identifiers.
 */
record CertificateAuthority(Path certificateFile, Path keyFile) {
  private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(20 * 365);
  // Apple's platforms reject a server certificate that is valid for more than 825 days.
  private static final Duration NODE_VALIDITY = Duration.ofDays(824);
  private static final Duration CLOCK_SKEW_ALLOWANCE = Duration.ofDays(1);
  private static final Pattern DNS_NAME =
      Pattern.compile("[A-Za-z0-9-]{1,63}(\\.[A-Za-z0-9-]{1,63}){0,126}");
  private static final SecureRandom RANDOM = new SecureRandom();

  /** Generates the authority's key and self-signed certificate. */
  void createAuthority() throws IOException, GeneralSecurityException {
    KeyPair keyPair = generateKeyPair();
    // VerificationState stores look issuers up by name, so each cluster needs its own.
    X500Name name = new X500Name("CN=Cireda Ledger CA " + UUID.randomUUID());
    X509v3CertificateBuilder builder =
        createBuilder(name, name, keyPair.getPublic(), AUTHORITY_VALIDITY)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(
                Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign | KeyUsage.cRLSign));
    writePem(keyFile, new JcaPKCS8Generator(keyPair.getPrivate(), null));
    writePem(certificateFile, signCertificate(builder, keyPair.getPrivate()));
  }

  /** Generates a node's key and a certificate for server and client authentication. */
  void issueCertificate(
      String nodeId, List<String> hosts, Path nodeCertificateFile, Path nodeKeyFile)
      throws IOException, GeneralSecurityException {
    X509CertificateHolder issuer = readPem(certificateFile, X509CertificateHolder.class);
    PrivateKey issuerKey =
        new JcaPEMKeyConverter().getPrivateKey(readPem(keyFile, PrivateKeyInfo.class));
    KeyPair keyPair = generateKeyPair();
    KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
    X500Name subject = new X500Name("CN=" + nodeId);
    X509v3CertificateBuilder builder =
        createBuilder(issuer.getSubject(), subject, keyPair.getPublic(), NODE_VALIDITY)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
            .addExtension(Extension.subjectAlternativeName, false, createAlternativeNames(hosts))
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                new JcaX509ExtensionUtils()
                    .createAuthorityKeyIdentifier(issuer.getSubjectPublicKeyInfo()));
    writePem(nodeKeyFile, new JcaPKCS8Generator(keyPair.getPrivate(), null));
    writePem(nodeCertificateFile, signCertificate(builder, issuerKey));
  }

  /** Returns whether the certificate in {@code file} is valid for all of {@code hosts}. */
  static boolean coversHosts(Path file, List<String> hosts) throws IOException {
    GeneralNames names =
        GeneralNames.fromExtensions(
            readPem(file, X509CertificateHolder.class).getExtensions(),
            Extension.subjectAlternativeName);
    return hosts.stream()
        .allMatch(host -> names != null && List.of(names.getNames()).contains(toGeneralName(host)));
  }

  static boolean isValidHost(String host) {
    return IPAddress.isValid(host) || DNS_NAME.matcher(host).matches();
  }

  private static GeneralNames createAlternativeNames(List<String> hosts) {
    return new GeneralNames(
        hosts.stream()
            .flatMap(host ->
                host.equals(LocalSettings.HOST) ? Stream.of(host, "localhost") : Stream.of(host))
            .distinct()
            .map(CertificateAuthority::toGeneralName)
            .toArray(GeneralName[]::new));
  }

  private static GeneralName toGeneralName(String host) {
    return new GeneralName(
        IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host);
  }

  private static X509v3CertificateBuilder createBuilder(
      X500Name issuer, X500Name subject, PublicKey publicKey, Duration validity)
      throws IOException, GeneralSecurityException {
    Instant notBefore = Instant.now().minus(CLOCK_SKEW_ALLOWANCE);
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(127, RANDOM),
            Date.from(notBefore),
            Date.from(notBefore.plus(validity)),
            subject,
            publicKey)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(publicKey));
  }

  private static X509CertificateHolder signCertificate(
      X509v3CertificateBuilder builder, PrivateKey issuerKey) throws GeneralSecurityException {
    try {
      return builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(issuerKey));
    } catch (OperatorCreationException e) {
      throw new GeneralSecurityException(e);
    }
  }

  private static KeyPair generateKeyPair() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"), RANDOM);
    return generator.generateKeyPair();
  }

  private static <T> T readPem(Path file, Class<T> type) throws IOException {
    try (PEMParser parser = new PEMParser(Files.newBufferedReader(file))) {
      Object content = parser.readObject();
      if (!type.isInstance(content)) {
        throw new IOException(file + " does not contain a PEM " + type.getSimpleName());
      }
      return type.cast(content);
    }
  }

  private static void writePem(Path file, Object content) throws IOException {
    StringWriter text = new StringWriter();
    try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
      writer.writeObject(content);
    }
    PrivateFiles.writeText(file, text.toString());
  }
}
