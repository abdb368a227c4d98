package com.cireda.ledger.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.server.transport.wire.NodeReport;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PeerAuthenticatorTest {
  @ParameterizedTest
  @CsvSource({"true, 1, true", "false, 1, false", "true, 2, false"})
  void peerChecksATokenIfItHasTheSecretAndACurrentCatalog(
      boolean checksTokens, long fingerprint, boolean expected) {
    NodeReport report =
        NodeReport.newBuilder()
            .setChecksTokens(checksTokens)
            .setSecretFingerprint(fingerprint)
            .build();

    assertThat(PeerAuthenticator.canCheckTokens(report, 1)).isEqualTo(expected);
  }
}
