# `storm` with thousands of codes, rows of about 500 bytes, notes, and 50 charts of 30,000 facts.
extends: storm
population: {hasVariedCodes: true, largeChartCount: 50}
syncs: {noteShare: 0.333}
