# Paused neighbours made a host narrow its window

**Symptom.** In a simulated herd of 16 with 30% paused, one host took 1.28 floors, though the origins had room.

**Cause.** Four of its six neighbours had stopped. A host compares its progress with its median neighbour's, so it believed itself far
ahead, and halved its window. Each live neighbour could still have only a sixth of that, which left 4 MB under way in place of 20.

**Fix.** A neighbour whose oldest request is late counts neither in the median nor among those that share the window. A silent one is
left after half as long, and so is a slow one near the end. That host now takes 1.18 floors.

**Test.** `SimulatedHerd.PausedHostsSlowNobodyWhereTheOriginsHaveRoom`, which met it when a change of the schedule moved its draws.
