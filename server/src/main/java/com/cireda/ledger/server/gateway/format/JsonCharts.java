package com.cireda.ledger.server.gateway.format;

import com.cireda.ledger.engine.summary.ChartSection;
import com.cireda.ledger.engine.summary.ChartSummary;
import com.cireda.ledger.server.gateway.json.EnumNames;
import com.cireda.ledger.server.gateway.json.JsonWriter;
import com.cireda.ledger.service.view.ChartView;
import com.cireda.ledger.service.view.Staleness;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;

/** Renders charts from the columns that their replicas have encoded. */
final class JsonCharts {
  private JsonCharts() {}

  static void writeChart(
      JsonWriter json, ChartView view, JsonWriter.Encoder<Staleness> stalenessEncoder)
      throws IOException {
    ChartSummary summary = Objects.requireNonNull(view.chart()).decodeSummary();
    for (Map.Entry<ChartSection, Staleness> entry : view.stalenesses().entrySet()) {
      ChartSummary.Section section = Objects.requireNonNull(summary.sections().get(entry.getKey()));
      json.putObject(
          EnumNames.format(entry.getKey()),
          _ -> {
            json.put("incomplete", section.isIncomplete() || view.hasUnlinkedPatient());
            json.putObjects("items", section.items(), JsonCharts::writeItem);
            json.put("omittedCount", section.omittedCount());
            stalenessEncoder.encode(json, entry.getValue());
          });
    }
  }

  private static void writeItem(JsonWriter json, ChartSummary.Item item) throws IOException {
    json.put("group", item.group());
    FactJson.writeFact(json, item.decodeFact());
    if (item.isDisputed()) {
      json.put("disputed", true);
    }
  }
}
