# Which case/control rows are fitted in full

A shortcut judges itself, by an error figure that covers only what was foreseen. Wrong rows have passed such figures in over ten ways. So `Shortcuts` has one rule for single variants and genes: a P of 1e-5 or less comes from the full fit.
