package com.cireda.ledger.service.identity.legacy;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.catalog.Directory;
import com.cireda.ledger.engine.patient.Reconciliation;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.service.transaction.Snapshot;
import java.util.stream.Stream;

/**
 * The versions of a member that release 0.1.0 stored. It kept no statements, and applied no update.
 */
public record FirstReleaseMember(Snapshot snapshot, String memberId)
    implements Reconciliation.UnattributedHistory {
  @Override
  public Stream<Demographics> streamUnattributed(long systemTime) {
    return getDirectory()
        .streamVersions(memberId, findLastTime())
        .takeWhile(version -> version.systemTime() >= systemTime)
        .map(version -> version.member().getDemographics());
  }

  @Override
  public boolean hasUnattributedPeriod(long systemTime) {
    return systemTime <= findLastTime()
        && getDirectory().getMember(memberId, findLastTime()) != null;
  }

  @Override
  public boolean mayFollowName(long statedAt) {
    if (!hasUnattributedPeriod(statedAt)) {
      return false;
    }
    String name = snapshot.getMember(memberId).getDemographics().getName();
    long writtenAt =
        getDirectory()
            .streamVersions(memberId, snapshot.asOf())
            .takeWhile(version -> version.member().getDemographics().getName().equals(name))
            .mapToLong(Directory.MemberVersion::systemTime)
            .min()
            .orElseThrow();
    return writtenAt < statedAt || getDirectory().getMember(memberId, writtenAt - 1) == null;
  }

  private long findLastTime() {
    return Math.min(
        snapshot.asOf(),
        snapshot.catalog().getEnvironments().findStartTime(EngineFeature.RELEASE_0_2_WRITES) - 1);
  }

  private Directory getDirectory() {
    return snapshot.catalog().getDirectory();
  }
}
