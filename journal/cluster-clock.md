# Cluster clock

## Problem

System time followed the median of each voter's last clock sample. One voter's clock was stepped 48 hours ahead and the voter lost
power; much later a second clock was wrong for 3 s. The dead voter's sample had never expired, so the median jumped, and system
time cannot go back: 6,226 syncs got no packages.

## Options

| Rule over the samples of the last second | With one of three voters dead, or two of five |
|---|---|
| Their median | Two wrong clocks among five voters move time. |
| The highest time that a majority has reached | Safe, but one clock that is two days behind stops time, and with it staleness and expiry. |
| **Run on the monotonic clock; correct only when a majority is ahead, or a majority is behind** | One wrong clock does nothing in either direction. |

With every voter reachable, all three are the median. A process that has no earlier estimate takes the lower bound, because time
that stands still can catch up. A leader without current samples from a majority stops accepting entries after a second.

A skew is a `warnings` entry and not a `waitingFor` one, because commands wait for that list to empty, and a wrong clock delays nothing.
