package nodedir

// AlmanacDir has a relay's pages of the almanac.
const AlmanacDir = DataDir + "/almanac"
