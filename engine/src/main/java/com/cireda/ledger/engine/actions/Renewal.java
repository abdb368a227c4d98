package com.cireda.ledger.engine.actions;

import com.cireda.ledger.engine.event.FlatEvent;
import com.cireda.ledger.engine.event.FlatMemberSync;
import com.cireda.ledger.engine.event.FlatState;
import com.cireda.ledger.engine.event.PackageIds;
import com.cireda.ledger.engine.storage.ByteSpan;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Decides whether an offered package shows its member's current state. */
final class Renewal {
  private Renewal() {}

  /**
   * The gateway compares what the catalog and the time contribute to a package.
   *
   * @param offered the member's event at the offered package's time, if any
   * @param latest the latest event of a member that is up to date
   */
  static boolean isCurrent(
      FlatMemberSync sync, ByteSpan deviceId, @Nullable FlatEvent offered, FlatEvent latest) {
    return offered != null
        && offered.hasPackage()
        && offered.packageNumber() == PackageIds.parseNumber(sync.offeredPackageId())
        && offered.deviceId().equals(deviceId)
        && offered.visits().equals(sync.visits())
        && (offered.systemTime() == latest.systemTime()
            || hasSameAdvice(
                Objects.requireNonNull(offered.state()), Objects.requireNonNull(latest.state())));
  }

  private static boolean hasSameAdvice(FlatState offered, FlatState latest) {
    return offered.getIdentityVersion() == latest.getIdentityVersion()
        && offered.recommendations().equals(latest.recommendations())
        && offered.parseEvaluation().getDueAt() == latest.parseEvaluation().getDueAt();
  }
}
