package com.cireda.ledger.server.gateway.sync;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.model.RecommendationVersion;
import com.cireda.ledger.protocol.Wire;
import java.util.Collections;
import org.junit.jupiter.api.Test;

class WireMessagesTest {
  @Test
  void omittedCountsIncludeTheEvidenceThatWasNotStored() {
    var version =
        RecommendationVersion.newBuilder()
            .addAllSupporting(Collections.nCopies(22, SampleReplies.LAB_RESULT))
            .setSupportingOmittedCount(5)
            .addContradicting(SampleReplies.LAB_RESULT)
            .setContradictingOmittedCount(3);

    Wire.Version encoded = WireMessages.encodeVersion(version.build());

    assertThat(encoded.getSupportingOmitted()).isEqualTo(7);
    assertThat(encoded.getContradictingOmitted()).isEqualTo(3);
  }
}
