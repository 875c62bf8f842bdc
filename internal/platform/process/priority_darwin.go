package process

func canRestorePriority() bool { return false }

func lowerPriority(int) {}

func restorePriority(_, _ int) {}
