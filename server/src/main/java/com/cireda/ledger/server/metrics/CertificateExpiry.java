package com.cireda.ledger.server.metrics;

import com.cireda.ledger.io.rpc.CertificateFiles;
import com.cireda.ledger.io.rpc.TlsFiles;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Reports when the certificates in a node's files expire. */
public record CertificateExpiry(TlsFiles tls) {
  private static final Duration WARNING_PERIOD = Duration.ofDays(21);

  public void registerMeters(MeterRegistry meters) {
    for (Path file : listFiles()) {
      Gauge.builder(
              "cireda.certificate.expiry.timestamp.seconds",
              () -> readExpiry(file).getEpochSecond())
          .tag("file", String.valueOf(file.getFileName()))
          .register(meters);
    }
  }

  public List<String> listWarnings() {
    var warnings = new ArrayList<String>();
    for (Path file : listFiles()) {
      Instant expiry = readExpiry(file);
      if (expiry.isBefore(Instant.now().plus(WARNING_PERIOD))) {
        warnings.add(
            "this node's certificate "
                + file.getFileName()
                + (expiry.equals(Instant.EPOCH) ? " cannot be read" : " expires at " + expiry));
      }
    }
    return warnings;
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
      return Instant.EPOCH; // The next start would fail, so it counts as expired.
    }
  }
}
