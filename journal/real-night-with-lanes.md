# The real night on separate machines, with cheaper rows

**The question.** One machine has no capped disks or links, and its four workers share one memory. Once a row is cheaper, do a real worker's cores still set the night's time, or does its output wait for the uplink? And what does a silent death cost then?
Eight workers in four racks are the fewest that give each rack a mate, and each block racks to choose from.
