package com.cireda.ledger.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.server.transport.wire.NodeReport;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PeerAuthenticatorTest {
  @ParameterizedTest
  @CsvSource({
    "true, false, 1, true",
    "false, true, 1, true",
    "false, false, 1, false",
    "true, false, 2, false"
  })
  void peerChecksATokenIfItHasTheSecretAndIsReadyOrOnlyItsLogIsFull(
      boolean isReady, boolean isLogFull, long fingerprint, boolean expected) {
    NodeReport report =
        NodeReport.newBuilder()
            .setReady(isReady)
            .setLogFull(isLogFull)
            .setSecretFingerprint(fingerprint)
            .build();

    assertThat(PeerAuthenticator.canCheckTokens(report, 1)).isEqualTo(expected);
  }
}
