package com.cireda.ledger.service.view;

import com.cireda.ledger.engine.summary.ChartSection;
import com.cireda.ledger.engine.summary.ChartSummary;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A package's chart with the flags of the package's system time.
 *
 * @param summary null if the renderer of the reply has it
 * @param hasUnlinkedPatient whether records that are probably the member's are in no section
 */
public record ChartView(
    @Nullable ChartSummary summary,
    Map<ChartSection, Staleness> stalenesses,
    boolean hasUnlinkedPatient) {}
