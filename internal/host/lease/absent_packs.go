package lease

import "github.com/nuvola-labs/tine/api/controlv1"

// maxAbsentPackCount bounds RenewRequest.absent_packs.
const maxAbsentPackCount = 1024

// ReportAbsentPack makes the next renewal say that this host has no copy of a pack of Config.OnMissingPacks.
// A report can be dropped or lost, after which the servers ask again.
func (k *Keeper) ReportAbsentPack(id *controlv1.PackID) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if len(k.absentPacks) < maxAbsentPackCount {
		k.absentPacks = append(k.absentPacks, id)
	}
}

func (k *Keeper) addAbsentPacks(request *controlv1.RenewRequest) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	request.ReportsAbsentPacks = k.config.OnMissingPacks != nil
	request.AbsentPacks = k.absentPacks
	k.absentPacks = nil
}
