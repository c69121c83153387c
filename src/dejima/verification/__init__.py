"""Evidence that the product works: benchmarks, the history checker, the simulator and the demo."""
