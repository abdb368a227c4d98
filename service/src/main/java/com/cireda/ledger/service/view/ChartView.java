package com.cireda.ledger.service.view;

import com.cireda.ledger.engine.summary.ChartSection;
import com.cireda.ledger.engine.summary.EncodedChart;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A package's chart with the flags of the package's system time.
 *
 * @param chart null in a renewal; lacks its content if the device holds it
 * @param hasUnlinkedPatient whether records that are probably the member's are in no section
 */
public record ChartView(
    @Nullable EncodedChart chart,
    Map<ChartSection, Staleness> stalenesses,
    boolean hasUnlinkedPatient) {}
