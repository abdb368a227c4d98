# The storm's syncs while a chart of 30,000 facts gets 20 relevant rows a second, half of the time.
syncs: {seconds: 40, warmupSeconds: 10}
feeds:
  live: {rowsPerSecond: 1000}
events:
  chart: {type: largeChart, atSeconds: 0, factCount: 30000, rowsPerSecond: 20, syncsPerSecond: 10, periodSeconds: 4}
measureStorage: false
