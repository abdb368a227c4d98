package com.cireda.ledger.io.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.testing.Polling;
import com.cireda.ledger.testing.TestCertificate;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MutualTlsTest {
  @Test
  void filesAreReloadedOnlyOnceTheyWorkWithEachOther(@TempDir Path directory) throws Exception {
    TestCertificate current = TestCertificate.create(directory);
    TestCertificate renewed = TestCertificate.create(directory.resolve("renewed"));
    try (var contexts =
        MutualTls.watchFiles(
            new TlsFiles(current.certFile(), current.certFile(), current.keyFile()))) {
      MutualTls first = contexts.get();
      Files.write(current.certFile(), Files.readAllBytes(renewed.certFile()));
      Thread.sleep(Duration.ofSeconds(4));
      assertThat(contexts.get()).isEqualTo(first);

      Files.write(current.keyFile(), Files.readAllBytes(renewed.keyFile()));
      new Polling(Duration.ofMillis(50), Duration.ofMinutes(1))
          .waitUntil("the files are reloaded", () -> !contexts.get().equals(first));
    }
  }
}
