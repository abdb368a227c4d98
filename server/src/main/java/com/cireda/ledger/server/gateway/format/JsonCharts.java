package com.cireda.ledger.server.gateway.format;

import com.cireda.ledger.core.storage.ByteCache;
import com.cireda.ledger.core.storage.ByteSpan;
import com.cireda.ledger.core.storage.WireReader;
import com.cireda.ledger.core.storage.WireWriter;
import com.cireda.ledger.core.view.ChartSection;
import com.cireda.ledger.core.view.ChartSummary;
import com.cireda.ledger.core.view.ChartView;
import com.cireda.ledger.core.view.Staleness;
import com.cireda.ledger.server.gateway.json.EnumNames;
import com.cireda.ledger.server.gateway.json.FragmentPacker;
import com.cireda.ledger.server.gateway.json.JsonFragment;
import com.cireda.ledger.server.gateway.json.JsonWriter;
import java.io.IOException;
import java.util.Map;
import java.util.Set;

/**
 * Renders a chart's sections: for each, whether it is incomplete, and a packed fragment.
 * Thread-safe.
 */
public final class JsonCharts {
  private final FragmentPacker packer =
      new FragmentPacker(Set.of("sourceId", "status", "type", "system", "unit"));
  private final ChartRenderings renderings;

  public JsonCharts(ByteCache headers, ByteCache contents) {
    renderings = new ChartRenderings(headers, contents, this::renderSummary);
  }

  public ChartRenderings getRenderings() {
    return renderings;
  }

  void writeChart(
      JsonWriter json,
      ChartView view,
      byte[] content,
      JsonWriter.Encoder<Staleness> stalenessEncoder)
      throws IOException {
    var input = new WireReader(ByteSpan.of(content));
    for (Map.Entry<ChartSection, Staleness> section : view.stalenesses().entrySet()) {
      json.putObject(
          EnumNames.format(section.getKey()),
          _ -> {
            json.put("incomplete", input.readVarint() != 0 || view.hasUnlinkedPatient());
            json.putFragment(packer.unpackFragment(input.readBytes().toByteString().toByteArray()));
            stalenessEncoder.encode(json, section.getValue());
          });
    }
  }

  private byte[] renderSummary(ChartSummary summary) {
    var output = new WireWriter(4096);
    for (ChartSummary.Section section : summary.sections().values()) {
      output.appendVarint(section.isIncomplete() ? 1 : 0);
      byte[] fragment =
          JsonFragment.renderBytes(json -> {
            json.putObjects("items", section.items(), JsonCharts::writeItem);
            json.put("omittedCount", section.omittedCount());
          });
      output.appendDelimited(ByteSpan.of(packer.packFragment(fragment)));
    }
    return output.toByteArray();
  }

  private static void writeItem(JsonWriter json, ChartSummary.Item item) throws IOException {
    FactJson.writeFact(json, item.fact());
    json.put("group", item.group());
    if (item.isDisputed()) {
      json.put("disputed", true);
    }
  }
}
