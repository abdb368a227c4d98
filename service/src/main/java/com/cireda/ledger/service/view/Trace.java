package com.cireda.ledger.service.view;

import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.IdentityChange;
import com.cireda.ledger.model.RecommendationVersion;
import java.util.List;
import java.util.OptionalLong;

/** Everything that a merge or split affects. */
public record Trace(
    IdentityChange change,
    List<Fact> facts,
    List<RecommendationVersion> versions,
    List<TracedPackage> packages,
    List<ActionView> actions) {
  /**
   * An affected package.
   *
   * @param recalledAt the device's first sync after the change
   * @param confirmedAt its first such sync that did not hold the package
   */
  public record TracedPackage(
      String packageId,
      String memberId,
      String deviceId,
      OptionalLong recalledAt,
      OptionalLong confirmedAt) {}

  /** Lists the devices that may still show an affected package. */
  public List<String> listUncorrectedDevices() {
    return packages.stream()
        .filter(traced -> traced.confirmedAt().isEmpty())
        .map(TracedPackage::deviceId)
        .distinct()
        .toList();
  }
}
