package com.cireda.ledger.server.gateway.cds;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.model.Member;
import org.junit.jupiter.api.Test;

class PatientResolverTest {
  @Test
  void refusesAMemberThatWasSplitAfterItsLookUp() {
    Member resolved = Member.newBuilder().setMemberId("m").setIdentityVersion(1).build();
    PatientResolver.checkSameIdentity(resolved, resolved);
    assertThatThrownBy(() ->
            PatientResolver.checkSameIdentity(
                resolved, resolved.toBuilder().setIdentityVersion(2).build()))
        .hasMessageStartingWith("patientUnavailable");
  }
}
