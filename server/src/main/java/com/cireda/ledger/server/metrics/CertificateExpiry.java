package com.cireda.ledger.server.metrics;

import com.cireda.ledger.io.rpc.CertificateFiles;
import com.cireda.ledger.io.rpc.TlsFiles;
import com.cireda.ledger.server.gateway.http.ServerTls;
import com.google.common.base.Suppliers;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Reports when the certificates in a node's files expire. One that the node cannot load counts as
 * expired, because an earlier one stays in use, and the next start would fail.
 */
public final class CertificateExpiry {
  private static final Duration WARNING_PERIOD = Duration.ofDays(21);

  /** A check takes a TLS handshake, and the status can be requested often. */
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(2);

  private final TlsFiles tls;
  private final Supplier<Map<Path, String>> problemsByFile;

  public CertificateExpiry(TlsFiles tls) {
    this.tls = tls;
    problemsByFile = Suppliers.memoizeWithExpiration(this::checkFiles, CHECK_INTERVAL);
  }

  public void registerMeters(MeterRegistry meters) {
    for (Path file : listFiles()) {
      Gauge.builder(
              "cireda.certificate.expiry.timestamp.seconds",
              () -> {
                Instant expiry = readExpiry(file);
                return expiry.isAfter(Instant.now()) && problemsByFile.get().containsKey(file)
                    ? 0
                    : expiry.getEpochSecond();
              })
          .tag("file", String.valueOf(file.getFileName()))
          .register(meters);
    }
  }

  public List<String> listWarnings() {
    var warnings = new ArrayList<String>();
    for (Path file : listFiles()) {
      String subject = "this node's certificate " + file.getFileName();
      Instant expiry = readExpiry(file);
      String problem = problemsByFile.get().get(file);
      if (expiry.isBefore(Instant.now().plus(WARNING_PERIOD))) {
        warnings.add(
            subject + (expiry.equals(Instant.EPOCH) ? " cannot be read" : " expires at " + expiry));
      } else if (problem != null) {
        warnings.add(subject + " cannot be used, so an earlier one stays in use: " + problem);
      }
    }
    return warnings;
  }

  private Map<Path, String> checkFiles() {
    var problems = new HashMap<Path, String>();
    try {
      CertificateFiles.checkPeerFiles(tls);
    } catch (IOException | RuntimeException e) {
      problems.put(tls.certFile(), e.toString());
    }
    TlsFiles https = tls.selectHttpsFiles();
    try {
      ServerTls.checkFiles(https.certFile(), https.keyFile());
    } catch (IOException | RuntimeException e) {
      problems.put(https.certFile(), e.toString());
    }
    return problems;
  }

  private List<Path> listFiles() {
    return Stream.of(tls.caFile(), tls.certFile(), tls.selectHttpsFiles().certFile())
        .distinct()
        .toList();
  }

  private static Instant readExpiry(Path file) {
    try {
      return CertificateFiles.readExpiry(file);
    } catch (IOException _) {
      return Instant.EPOCH;
    }
  }
}
