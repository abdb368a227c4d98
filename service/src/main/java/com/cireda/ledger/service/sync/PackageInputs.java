package com.cireda.ledger.service.sync;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.cireda.ledger.engine.freshness.Environment;
import com.cireda.ledger.engine.freshness.Freshness;
import com.cireda.ledger.engine.summary.ChartSection;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.Source;
import com.cireda.ledger.service.advice.UnlinkedRecords;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.view.Staleness;
import com.google.common.collect.Lists;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the catalog contributes to the packages of one system time, apart from times and watermarks.
 * A partition compares the rest; see {@code Renewal}. For one thread at a time.
 */
final class PackageInputs {
  private final Snapshot snapshot;
  private final Environment environment;
  private final String clinicianId;
  private final Set<Source.Kind> neededKinds = EnumSet.noneOf(Source.Kind.class);
  private final Set<String> linkedScopeSourceIds = new HashSet<>();

  /** By a member's sources of linked scope, the digest of the inputs that such members share. */
  private final Map<List<String>, Long> sharedDigests = new HashMap<>();

  PackageInputs(Snapshot snapshot, String clinicianId, boolean includesCharts) {
    this.snapshot = snapshot;
    this.clinicianId = clinicianId;
    environment = snapshot.getEnvironment();
    environment.rules().getRules().forEach(rule -> neededKinds.addAll(rule.neededKinds()));
    if (includesCharts) {
      for (ChartSection section : ChartSection.values()) {
        neededKinds.addAll(section.listNeededKinds());
      }
    }
    for (Source source : environment.sources().values()) {
      if (source.getScope() != Source.Scope.ALL) {
        linkedScopeSourceIds.add(source.getSourceId());
      }
    }
  }

  /** Returns null unless the member is enrolled. */
  @Nullable Member findProfile(String memberId) {
    return snapshot
        .catalog()
        .getDirectory()
        .getProfile(memberId, snapshot.asOf(), linkedScopeSourceIds);
  }

  /** Reads the catalog's store if {@code profile} may have a probable match. */
  long computeDigest(Member profile) {
    long sharedDigest =
        sharedDigests.computeIfAbsent(
            Lists.transform(profile.getIdentifiersList(), Identifier::getSourceId),
            _ -> computeSharedDigest(profile.getIdentifiersList()));
    Demographics person = profile.getDemographics();
    Hasher hasher = Hashing.murmur3_128().newHasher().putLong(sharedDigest);
    putText(person.getName(), hasher);
    putText(person.getBirthDate(), hasher);
    putText(person.getSex(), hasher);
    hasher.putBoolean(person.hasDeceasedAt()).putLong(person.getDeceasedAt());
    UnlinkedRecords.listRecords(snapshot, profile)
        .forEach(item -> hasher.putBytes(item.toByteArray()));
    return hasher.hash().asLong();
  }

  /** Returns the first later time at which a source falls behind unless its watermark rises. */
  long findNextStaleTime() {
    long staleTime = Long.MAX_VALUE;
    for (Source source : environment.sources().values()) {
      if (neededKinds.contains(source.getKind()) && !Freshness.isBehind(source, snapshot.asOf())) {
        staleTime = Math.min(staleTime, Freshness.getStaleAt(source) + 1);
      }
    }
    return staleTime;
  }

  /** Covers the signing key, so that a package is issued again before its key can be revoked. */
  private long computeSharedDigest(List<Identifier> identifiers) {
    Hasher hasher = Hashing.murmur3_128().newHasher();
    hasher
        .putLong(environment.rulesActivatedAt())
        .putInt(
            snapshot.catalog().getCredentials().getSigningKeys(snapshot.asOf()).getGeneration());
    putText(clinicianId, hasher);
    Staleness staleness =
        Staleness.of(
            Freshness.of(environment, identifiers, snapshot.asOf()),
            neededKinds,
            /* pendingRecompute= */ false);
    hasher.putInt(staleness.behindSources().size());
    for (Source source : staleness.behindSources()) {
      putText(source.getSourceId(), hasher);
      hasher.putInt(source.getKindValue());
    }
    staleness.missingKinds().forEach(kind -> hasher.putInt(kind.getNumber()));
    return hasher.hash().asLong();
  }

  private static void putText(String text, Hasher hasher) {
    hasher.putInt(text.length()).putString(text, UTF_8);
  }
}
