#pragma once

#include <string_view>

// The currencies of ISO 4217 but for the US dollar, in lower case. They are those of iso_4217.json in Debian's
// iso-codes 4.15, and the later XAD, XCG and ZWG.

namespace relaymesh::admin::iso_4217 {

/// All but XTS and XXX, which stand for no currency.
inline constexpr std::string_view kCodes =
    "aed afn all amd ang aoa ars aud awg azn bam bbd bdt bgn bhd bif bmd bnd bob bov brl bsd btn bwp byn bzd cad cdf "
    "che chf chw clf clp cny cop cou crc cuc cup cve czk djf dkk dop dzd egp ern etb eur fjd fkp gbp gel ghs gip gmd "
    "gnf gtq gyd hkd hnl hrk htg huf idr ils inr iqd irr isk jmd jod jpy kes kgs khr kmf kpw krw kwd kyd kzt lak lbp "
    "lkr lrd lsl lyd mad mdl mga mkd mmk mnt mop mru mur mvr mwk mxn mxv myr mzn nad ngn nio nok npr nzd omr pab pen "
    "pgk php pkr pln pyg qar ron rsd rub rwf sar sbd scr sdg sek sgd shp sle sll sos srd ssp stn svc syp szl thb tjs "
    "tmt tnd top try ttd twd tzs uah ugx uyi uyu uyw uzs ved ves vnd vuv wst xad xaf xag xau xba xbb xbc xbd xcd xcg "
    "xdr xof xpd xpf xpt xsu xua yer zar zmw zwg zwl";

/// The unit in each name of a country's money, but for those that need the word before them.
inline constexpr std::string_view kUnits =
    "afghani ariary baht balboa birr bolivar boliviano cedi colon cordoba dalasi denar dinar dirham dobra dong dram "
    "escudo euro florin forint franc gourde guarani guilder hryvnia kina kip koruna krona krone kuna kwacha kwanza "
    "kyat lari lek lempira leone leu lev lilangeni lira loti manat metical naira nakfa ngultrum ouguiya paanga pataca "
    "peso pound pula quetzal rand real renminbi rial riel ringgit riyal ruble rufiyaa rupee rupiah sheqel shilling "
    "sol som somoni sterling taka tala tenge tugrik vatu won yen zloty";

/// The word before "dollar" in each name that has it.
inline constexpr std::string_view kLandsOfDollars =
    "australian bahamian barbados belize bermudian brunei canadian caribbean fiji guyana islands jamaican kong "
    "liberian namibia singapore surinam taiwan tobago zealand zimbabwe";

}  // namespace relaymesh::admin::iso_4217
