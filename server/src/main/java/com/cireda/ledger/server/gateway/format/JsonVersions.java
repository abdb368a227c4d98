package com.cireda.ledger.server.gateway.format;

import com.cireda.ledger.engine.event.VersionId;
import com.cireda.ledger.engine.storage.ByteCache;
import com.cireda.ledger.engine.storage.CacheCounter;
import com.cireda.ledger.model.RecommendationVersion;
import com.cireda.ledger.server.gateway.json.FragmentPacker;
import com.cireda.ledger.server.gateway.json.JsonFragment;
import com.cireda.ledger.service.advice.RenderedVersions;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Versions as rendered JSON. Thread-safe. */
public final class JsonVersions {
  private final ByteCache cache;
  private final FragmentPacker packer =
      new FragmentPacker(
          Set.of(
              "ruleId",
              "ruleVersion",
              "severity",
              "summary",
              "sourceId",
              "status",
              "type",
              "system",
              "codeName",
              "unit"));

  public JsonVersions(ByteCache cache) {
    this.cache = cache;
  }

  public @Nullable JsonFragment findFragment(VersionId id) {
    byte[] packed = cache.get(id.encodeKey(), true);
    return packed == null ? null : packer.unpackFragment(packed);
  }

  void findFragments(List<VersionId> ids, Map<VersionId, JsonFragment> found) {
    cache.getAll(
        ids,
        VersionId::encodeKey,
        RenderedVersions.MAX_HELD_BYTES,
        (id, packed) -> found.put(id, packer.unpackFragment(packed)));
    CacheCounter.VERSIONS.recordLookups(ids.size(), found.size());
  }

  public JsonFragment addVersion(RecommendationVersion version) {
    byte[] packed = packer.packFragment(RecommendationJson.renderFragment(version));
    cache.put(VersionId.of(version).encodeKey(), packed);
    return packer.unpackFragment(packed);
  }
}
