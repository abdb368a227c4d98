package com.cireda.ledger.server.gateway.format;

import com.cireda.ledger.engine.storage.ByteCache;
import com.cireda.ledger.engine.summary.ChartSection;
import com.cireda.ledger.engine.summary.ChartSummary;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.server.gateway.json.EnumNames;
import com.cireda.ledger.server.gateway.json.FragmentPacker;
import com.cireda.ledger.server.gateway.json.JsonFragment;
import com.cireda.ledger.server.gateway.json.JsonWriter;
import com.cireda.ledger.service.view.ChartView;
import com.cireda.ledger.service.view.Staleness;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Renders charts, whose items it caches as packed fragments. Thread-safe. */
public final class JsonCharts {
  private final FragmentPacker packer =
      new FragmentPacker(Set.of("sourceId", "status", "type", "system", "unit"));
  private final CachedCharts cache;

  public JsonCharts(ByteCache states, CheckpointQueue checkpoints) {
    cache = new CachedCharts(states, this::encodeItem, checkpoints);
  }

  public CachedCharts getCache() {
    return cache;
  }

  void writeChart(JsonWriter json, ChartView view, JsonWriter.Encoder<Staleness> stalenessEncoder)
      throws IOException {
    ChartSummary summary = Objects.requireNonNull(view.summary()).encodeItems(cache.getEncoder());
    for (Map.Entry<ChartSection, Staleness> entry : view.stalenesses().entrySet()) {
      ChartSummary.Section section = Objects.requireNonNull(summary.sections().get(entry.getKey()));
      json.putObject(
          EnumNames.format(entry.getKey()),
          _ -> {
            json.put("incomplete", section.isIncomplete() || view.hasUnlinkedPatient());
            json.putObjects("items", section.items(), this::writeItem);
            json.put("omittedCount", section.omittedCount());
            stalenessEncoder.encode(json, entry.getValue());
          });
    }
  }

  private byte[] encodeItem(Fact fact) {
    return packer.packFragment(JsonFragment.renderBytes(json -> FactJson.writeFact(json, fact)));
  }

  private void writeItem(JsonWriter json, ChartSummary.Item item) throws IOException {
    json.put("group", item.group());
    json.putFragment(packer.unpackFragment(item.content().toByteString().toByteArray()));
    if (item.isDisputed()) {
      json.put("disputed", true);
    }
  }
}
